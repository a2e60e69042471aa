# T352: after a future-dated pack, a vessel that was cut off does not list its own episodes of the outage
- Class: P
- State: open
- Found by: a tester of the fixes, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_vessel_that_was_cut_off_lists_its_episode_under_a_pack_from_a_clock_that_is_ahead`
- Rerun: not rerun; its check is `future_pack_vessel`
- Cost: none
- Remaining: the vessel's nodes lack the alerts of a changed rule whose events are all on board and precede the heal by over a timespan. The console has them

A remainder of [T300](bug-T300-future-dated-pack-suppresses-alerts.md). The vessel takes the arrival of the pack for the time of the change.

No code was tried. Its gateway could go back to its last contact with the shore, as a port's delegates do. On a vessel with a slow clock, that would evaluate more of the past at
every publication, and so widen [T391](bug-T391-slow-site-reopens-on-board.md).
