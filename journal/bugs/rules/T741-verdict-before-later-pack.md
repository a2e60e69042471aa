# T741, T792: an alert that reaches the console before the pack of its events stays retroactive
- Class: L, W
- State: fixed
- Found by: a fixer, a model, while fixing [T695](T695-verdict-before-pack-reaches-no-output.md)
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `an_alert_of_late_events_is_live_at_a_console_that_lacks_their_pack`, `only_a_verdict_that_needs_a_signed_flag_has_version_3`
- Cost: a vessel of release 0.2 does not list the shore's retroactive alerts

The decider signs the flag, so no reader revises it. For a verdict of release 0.2, an unknown pack now counts as a later one, so the alert is live at once. See [the scope of a rule change](../../design/rule-scope.md).

## Up to release 0.2.3

A rule was changed, and a second pack was published while the console was stopped. Late events from before the change were acknowledged under the second pack. The console got the verdicts before that pack,
and knew their rule, so it listed 20 of 20 alerts as verified and retroactive. It never checked them again, and the webhook got none.

A retroactive verdict whose events name an unknown pack is now reported again when a pack arrives, and the store forwards its alert if it is no longer retroactive.

That list is in memory. Not tried, for lack of time: keeping such verdicts out of the coverage. Every start would then judge them again, also while its clock is wrong, and a wrong result would reach the outputs.
