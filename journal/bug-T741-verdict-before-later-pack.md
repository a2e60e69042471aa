# T741, T792: an alert that reaches the console before the pack of its events stays retroactive
- Class: L, W
- State: partly fixed
- Found by: a fixer, a model, while fixing [T695](bug-T695-verdict-before-pack-reaches-no-output.md)
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `an_alert_is_reported_again_when_the_pack_of_its_events_arrives`; `crates/hmesh-alerts/src/tests/triage.rs`: `an_alert_that_was_retroactive_only_before_its_pack_arrived_goes_to_the_outputs`; expected to fail: `crates/hmesh-proto/src/tests/rule_changes.rs`: `an_alert_is_reported_again_when_the_pack_of_its_events_arrives_after_a_restart`
- Rerun: `verdict_before_later_pack` failed before and passes now
- Cost: until the next start, each new pack makes a server check the retroactive verdicts again whose events name a pack that it lacks
- Remaining: if the console restarts after it has listed the alert and before that pack has arrived, the alert stays retroactive, and goes to no output if its incident had an alert
- Upgrade: a revocation checks listed alerts again, so it can send one that an earlier release wrongly marked retroactive

A rule was changed, and a second pack was published while the console was stopped. Late events from before the change were acknowledged under the second pack. The console got the verdicts before that pack,
and knew their rule, so it listed 20 of 20 alerts as verified and retroactive. It never checked them again, and the webhook got none.

A retroactive verdict whose events name an unknown pack is now reported again when a pack arrives, and the store forwards its alert if it is no longer retroactive.

That list is in memory. Not tried, for lack of time: keeping such verdicts out of the coverage. Every start would then judge them again, also while its clock is wrong, and a wrong result would reach the outputs.
