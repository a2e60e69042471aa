# K10: a new timespan repeats old alerts and reopens incidents
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_longer_timespan_raises_only_retroactive_alerts_of_its_last_timespan`
- Rerun: `rule_publish:timespan` already passed on 0.2
- Cost: none known

A new timespan gives new episode ids. Release 0.2 had fixed it: it evaluates only one timespan before the change, and such an alert
is retroactive and reopens nothing.
