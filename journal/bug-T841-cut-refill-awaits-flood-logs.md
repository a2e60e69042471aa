# T841: a cut during a refill's flood logs delays the refilled episodes until the heal
- Class: P
- State: open
- Found by: a tester of the fixes, a model. New in 0.2.3, with [T663](bug-T663-refill-omits-flood-logs.md)'s fix
- Test: expected to fail: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_that_lacks_an_unrelated_flood_log_decides_an_episode_on_board`
- Rerun: `cut_refill_awaits_floods` failed for the tester, and passes on 0.2.2
- Cost: none
- Remaining: until the flood logs of a refill have arrived, nobody on board decides an episode that needs refilled events and names no two hosts

With 2.4 MB of another rule's floods ashore, such alerts took 54 s on board instead of 14 s. With the uplink cut meanwhile, they came after the heal.

A vessel cannot tell which entities a flood log has before it arrives. T663's fix stays, because it ended false alerts. No other fix was tried.
