# T352: after a future-dated pack, a vessel that was cut off does not list its own episodes of the outage
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks`, `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused`
- Rerun: `future_pack_vessel` failed for the tester and passes now
- Cost: see [T300](T300-future-dated-pack-suppresses-alerts.md)

The vessel took the arrival of the pack for the time of the change. It now gets that time with the pack.

Release 0.3 deleted this fix and its tests. No node corrects a date any more; a server refuses a pack that is dated over 60 s from its clock ([the scope of a rule change](../../design/rule-scope.md#the-flag-and-the-dates)).
