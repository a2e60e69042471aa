# T713: a peer whose clock has stepped back passes on a later time of a publication
- Class: L
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused`, `a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks`
- Rerun: reproduced in the protocol's tests only. `future_pack_vessel`, `future_change_time`, `past_change_time`, `slow_pack_transfer` and the three `slow_*` checks of sites still pass
- Cost: see [T300](T300-future-dated-pack-suppresses-alerts.md)

A pack was dated ahead, and the shore recorded its true time. The shore's clocks then stepped back by a day, and a vessel returned. The vessel added the difference of the clocks to that time,
and so did not evaluate the first day of its outage under the new rule.

The receiver cannot tell whether the sender's clock was already slow when it recorded the time. It now moves a time later only if the result confirms the pack's date.

Release 0.3 deleted this fix and its tests. No node corrects a date any more; a server refuses a pack that is dated over 60 s from its clock ([the scope of a rule change](../../design/rule-scope.md#the-flag-and-the-dates)).
