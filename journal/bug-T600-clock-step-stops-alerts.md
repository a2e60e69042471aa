# T600: after a corrected clock step, a site decides no episode without two hosts until the wrong date
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `new_events_without_a_host_alert_after_the_clocks_of_all_sites_were_a_month_ahead`
- Rerun: `clock_step_stops_alerts` failed for the tester and passes now. `restored_copies` and `retention_raised_again` still pass
- Cost: none known

The fix of [T571](bug-T571-restored-copies.md) stored the latest expiry time of a deletion, and required two hosts below it. If the clocks of two sites stepped
a month ahead and returned, that time stayed in the future. No release had this bug.

Storage now reports the newest event time that it has deleted, and the stored time is at most that. No deleted original is newer, so the guard still covers every copy of one.
