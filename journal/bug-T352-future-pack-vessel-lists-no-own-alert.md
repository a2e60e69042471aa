# T352: after a future-dated pack, a vessel that was cut off does not list its own episodes of the outage
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_vessel_that_was_cut_off_lists_its_episode_under_a_pack_from_a_clock_that_is_ahead`, `an_episode_of_an_outage_is_not_retroactive_under_a_pack_from_a_clock_that_is_ahead`
- Rerun: `future_pack_vessel` failed for the tester and passes now
- Cost: see [T300](bug-T300-future-dated-pack-suppresses-alerts.md)

The vessel took the arrival of the pack for the time of the change. It now gets that time with the pack.
