# J15: with the decider's disk full and the console down, nobody serves the alert
- Class: P
- State: partly fixed
- Found by: a reading of the journal, by a model
- Test: `crates/hmesh-proto/src/tests/notices.rs`: `the_sites_of_an_episode_serve_it_if_its_decider_cannot_sync`; `crates/hmesh-sim/tests/simulation/failover.rs`: `alerts_stay_timely_when_the_uplinks_mirror_sends_but_receives_nothing`; expected to fail: `alerts_stay_timely_when_any_mirror_sends_but_receives_nothing`
- Rerun: as T33
- Cost: as T33
- Remaining: if one of a vessel's mirrors stops receiving, an alert took up to 5.9 s in 60 runs of the simulator. Two simulated delays of 14.5 and 19.8 s are unexplained

The full disk is T33. The row's other two observations come from simulator seeds of 0.1, which give other runs now.

One-way cuts of single nodes and whole ports, in fleets of one to three ports, showed one delay of that size: 11 s. The mirror that had the uplink stopped receiving, and so reported
the other mirrors as silent. The gateway closed its links to them, and kept the one that did not work. It now ignores such reports from its uplink, and the alerts take 3.4 s.

The two unexplained delays have no expected-failure test: no seed is known that shows them on this release.
