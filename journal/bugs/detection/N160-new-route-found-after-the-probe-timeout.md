# N160: a side that needs over 2 s to find a route takes a connected site for unreachable
- Class: W
- State: open
- Found by: the simulator, seed 164 of the scenario `copies`
- Test: `crates/hmesh-sim/tests/simulation/false_alerts.rs`: the expected failure `a_side_of_a_vessel_finds_the_only_port_that_it_reaches`
- Cost: none, since nothing has changed
- Remaining: in the seconds after a fault that takes away all of a node's links toward a site, a copy can count as a second source by node although another route exists. The console marks the alert `single_source`
- Workaround: none. The console marks the alert `single_source`

A cut left one node of a vessel with two shore nodes, one of which had every event. That node had no link to the shore, and none of its dials succeeded within the 2 s of [the probe](../../design/awaiting-copies.md#round-trips-instead-of-deadlines).

A vessel that is really cut off sees the same silence, and must alert within 5 s, so a longer timeout trades P1 for P2. It is no limit, because dialling every known shore node at once would tell the two apart.
That would fill a slow link with handshakes ([uplink](../../design/uplink.md)).
