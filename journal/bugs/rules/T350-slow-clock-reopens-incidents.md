# T350: a rule change reopens closed incidents if the decider's clock is over a minute slow
- Class: W
- State: fixed
- Found by: the tester of the trust fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `an_alert_of_earlier_events_is_retroactive_although_its_deciders_clock_is_slow`
- Rerun: `slow_site_reopens` failed for the tester and passes now. `future_change_time` still passes
- Cost: if a pack was dated ahead, an alert of a changed rule that reaches a server only after that date is `retroactive` there

The fix of [T300](T300-future-dated-pack-suppresses-alerts.md) took a change that was dated after the decision for one from a wrong clock.
But the decider's clock can be the wrong one. The change must now also be ahead of the clock of the server that lists the alert.
