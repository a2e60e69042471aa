# S2: two flooded nodes are one source if one lacks only withheld events
- Class: L
- State: open
- Found by: the simulator, in about 1 of 150 seeds, all with `copied-floods`
- Test: expected to fail: `crates/hmesh-sim/tests/promises.rs`: `two_floods_are_two_sources_if_each_has_an_event_that_the_other_lacks`
- Remaining: all of it. The episode has one host or none, and two collectors that each lost a part of its flood

Node B lacks events that node A has published, and A lacks only events that B has withheld. No node has everything, so the episode exists by node.

A decider asks A for its copies of B's published events, and A has them all. Only a comparison of the two nodes' withheld events would show the difference. The guarantees excuse the
episode only if the nodes differ in withheld events alone.

The oracle requires the episode, and reports `needs_flood_comparison` for it. The random seeds of `cargo test` omit `copied-floods`, and another test runs that feature and permits only this failure.
