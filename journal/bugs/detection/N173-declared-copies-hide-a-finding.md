# N173: declared copies of some events hide a finding
- Class: L
- State: fixed
- Found by: the simulator, default seed 886 after 0.3.2
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `declared_copies_of_some_events_hide_no_finding`
- Cost: a finding whose witness has several nodes is evaluated once more for each

One node had all lines without a host, and another had some of them with a declared host. A witness omits the undeclared copies that its proof does not need, and a finding's proof tests no sources.
So the witness looked like two sources, and the decider left the episode to an alert that did not exist. A finding's witness now keeps those copies for that test, and is then reduced to one node's facts.

In the same seed and in seed 1463, the check refused findings with two `sources`. Those were right: two copies of one event had matched different detection rules under different packs, and the proof needed both.
The check now permits that, if one of the sources got every listed event.
