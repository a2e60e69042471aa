# T600, T620: after a corrected clock step, a site decides no episode without two hosts until the wrong date
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `new_events_without_a_host_alert_after_the_clocks_of_all_sites_were_a_month_ahead`, `new_events_without_a_host_alert_after_a_clock_step_has_expired_an_event_that_is_dated_ahead`
- Rerun: `clock_step_stops_alerts` and `clock_step_with_future_event` failed for the testers and pass now. `restored_copies` and `retention_raised_again` still pass
- Cost: a rebuilt index has the false alerts of [T602](T602-emptied-node-forgets-expiry.md), as in 0.2.1

The fix of [T571](T571-restored-copies.md) stored the latest expiry time of a deletion, and required two hosts below it. If the clocks of two sites stepped
a month ahead and returned, that time stayed in the future. No release had this bug.

The first fix limited the stored time to the newest deleted event. That can be a day ahead too (T620). The guard is now removed, and the stored time only
decides whether an index restores its facts.
