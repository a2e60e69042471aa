# V125: an episode of two vessels raises no alert in one simulated seed
- Class: L
- State: open
- Found by: the simulator, in seed 30120 of the default scenario
- Test: expected to fail: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_episode_of_a_full_vessel_and_a_metered_one_raises_an_alert`
- Cost: none, since nothing has changed
- Remaining: the missed alert, in 1 of 200 new seeds

One vessel has full disks, and the other is metered. No ring owner starts a watch of the key. The seed also fails on 0.3.3. The cause is not traced.

In a later run, that seed missed the alerts of two episodes. A change of timing can make the test pass without a fix.
