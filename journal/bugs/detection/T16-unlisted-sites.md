# T16: two ports that do not list each other settle the two halves of an episode
- Class: L
- State: fixed
- Found by: the ring tester, a model
- Test: `crates/hmesh-proto/src/tests/settlement.rs`: `two_ports_that_settled_before_they_met_find_their_shared_episode`
- Rerun: `unlisted_sites` failed before (0 of 100); it passes now
- Cost: format change: 5 bytes for each shore site in a settlement. A fleet that doubles its shore sites within a retention period evaluates its history once more

Each port settled with the only sites that it knew, and nothing reopened that when they met.

A settlement now names the shore sites of its round, and is void unless they are a majority of those known now. Two such majorities share a
site, whose owners took part in both rounds. The test needs no clock and no message.
