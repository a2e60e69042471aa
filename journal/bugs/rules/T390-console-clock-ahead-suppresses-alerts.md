# T390: a pack published on a console whose clock stays ahead suppresses alerts
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_live_alert_is_not_retroactive_at_a_console_that_shares_the_publishers_wrong_clock`
- Rerun: `console_clock_ahead` failed for the tester and passes now. `slow_site_reopens` and `future_change_time` still pass
- Cost: none known

The fix of [T350](T350-slow-clock-reopens-incidents.md) blamed the publisher's clock only if the listing server's disagreed with it. If both were the same clock, live alerts stayed `retroactive`
and went to no output. The server now uses the lower median of its own clock and those that its peers report.
