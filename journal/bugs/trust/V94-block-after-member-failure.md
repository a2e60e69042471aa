# V94: after one node fails, a second command takes 9 s to reach its neighbours
- Class: P
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/control_transfer.rs`: `a_peer_that_answers_no_request_delays_no_command_of_another`
- Cost: none

The first command made a node's hash differ from a dead peer's last one, so it asked that peer. The request held the only download slot for 10 s.

A peer whose hash has not changed since it equalled the node's is no longer asked. Ashore, a request without a first fragment also gives way to another peer after 1 s.
