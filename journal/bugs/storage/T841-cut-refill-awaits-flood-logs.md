# T841: a cut during a refill's flood logs delays the refilled episodes until the heal
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model. New in 0.2.3, with [T663](T663-refill-omits-flood-logs.md)'s fix
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_that_lacks_an_unrelated_flood_log_decides_an_episode_on_board`, `a_refill_that_lacks_a_flood_log_makes_no_copy_a_second_source`
- Cost: none
- Remaining: such an alert can be 30 s late, as with any backlog. For a key with 64 facts or more, a cut-off vessel still waits for the flood logs

A flood log has only keys of which its node had published 64 events. So a refill that lacks only flood logs is one of the [gaps](../../design/gaps.md) only for such keys, and only while the vessel is cut off. A connected one asks the key's owner.

## Until 0.2.3

With 2.4 MB of another rule's floods ashore, such alerts took 54 s on board instead of 14 s. With the uplink cut meanwhile, they came after the heal.

A vessel cannot tell which entities a flood log has before it arrives. T663's fix stays, because it ended false alerts. No other fix was tried.
