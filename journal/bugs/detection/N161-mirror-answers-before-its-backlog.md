# N161: a node that has just become a vessel's mirror answers without the vessel's recent events
- Class: W
- State: open
- Found by: the simulator, seed 173 of the scenario `copies`
- Test: seed 1050 in the expected failure `no_site_is_left_out_of_a_request_for_copies_in_a_failover` of `crates/hmesh-sim/tests/simulation/false_alerts.rs`, whose cause is inferred. Seed 173 passes since unrelated changes to the uplink
- Cost: none
- Remaining: in the seconds after all mirrors of a vessel have failed together, a copy of one of its events can count as a second source by node
- Workaround: none. The console marks the alert `single_source`

All three mirrors crashed. 1.2 s later their successor answered a request for copies as complete and empty, from a replica that lacked events of 6 s before. It knew of no backlog yet.

| option | finding |
| --- | --- |
| a mirror always asks its vessel | the seed passes, but the median over a satellite rose from 0.55 to 1.17 s, and five tests of failovers failed |
| it asks during the first 10 s of its replica (in the code) | the seed still fails. Perhaps the node had the replica from an earlier time; that is not confirmed |
| it asks until the vessel, or a mirror that was current, has confirmed its subscription | not built |
