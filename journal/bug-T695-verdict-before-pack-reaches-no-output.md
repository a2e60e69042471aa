# T695: an alert that reaches the console before its rule pack never goes to the outputs
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `an_alert_that_was_retroactive_only_before_its_pack_arrived_goes_to_the_outputs`
- Rerun: `verdict_before_pack` failed for the tester and passes now
- Cost: none known

Only the pack shows that an event was acknowledged under the changed rule. So the first report of such an alert, unverified under an unknown rule, was `retroactive`, and the store kept it from the outputs.
The report after the pack's arrival replaced the alert, but not that decision.

When an unverified alert stops being retroactive, the store now queues it for the outputs unless it is muted, and corrects its incident's flag. That also holds if it stays unverified, as a sample does.
[T741](bug-T741-verdict-before-later-pack.md) is the same for a verified alert.
