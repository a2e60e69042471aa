# V149: a new fleet with one shore site and no console serves no block list
- Class: P
- State: fixed
- Found by: an independent test on real processes. A regression of an attempt to fix V118, in no release
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_new_fleet_of_one_port_serves_its_list_without_a_console_or_a_command`
- Cost: [V118](V118-wiped-first-port-serves-empty-list.md) is open again
- Remaining: none

Until a console connected or the port got a command, every node answered 503. The manual's bouncer exited at its first request. A vessel that lost the shore meanwhile did not serve a block that was issued on board.

The attempt assumed that a 503 costs nothing while the list is empty. But a vessel has no complete source while its port waits, and a bouncer needs a first answer.
An empty port cannot tell a new fleet from a wipe, so the attempt was reverted.
