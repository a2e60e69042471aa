# T695: an alert that reaches the console before its rule pack never goes to the outputs
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `an_alert_of_late_events_is_live_at_a_console_that_lacks_their_pack`
- Rerun: `verdict_before_pack` failed for the tester and passes now
- Cost: none known

Only the pack shows that an event was acknowledged under the changed rule. So the first report of such an alert, unverified under an unknown rule, was `retroactive`, and the store kept it from the outputs.
The report after the pack's arrival replaced the alert, but not that decision.

When an unverified alert stops being retroactive, the store now queues it for the outputs unless it is muted, and corrects its incident's flag. That also holds if it stays unverified, as a sample does.
[T741](T741-verdict-before-later-pack.md) is the same for a verified alert.

Since release 0.3 the decider [signs the flag](../../design/rule-scope.md#the-flag-and-the-dates), so a console never revises it.
