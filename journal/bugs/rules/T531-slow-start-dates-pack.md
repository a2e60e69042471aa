# T531: a node that starts with a slow clock stores a wrong time of a pack for good
- Class: P
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused`, `a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks`
- Rerun: reproduced in the protocol's tests only
- Cost: see [T300](T300-future-dated-pack-suppresses-alerts.md)

Every compilation of a pack, also at a start, stored the present for each date that was ahead of it. A time is now stored only when a publication first arrives,
and is removed if a step of the clock confirms the date.

Release 0.3 deleted this fix and its tests. No node corrects a date any more; a server refuses a pack that is dated over 60 s from its clock ([the scope of a rule change](../../design/rule-scope.md#the-flag-and-the-dates)).
