# T610: a rule that returns evaluates the whole retention period
- Class: W
- State: partly fixed
- Found by: a tester, a model. A regression of [T499](bug-T499-rollback-loses-old-evidence.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_rule_that_returns_evaluates_its_absence_and_no_earlier_episode`; expected to fail: `a_rule_that_returns_evaluates_late_events_of_its_absence`
- Rerun: `rollback_evaluates_history` and `:tuned` failed for the tester and pass now. `:settled` still fails with 50 old alerts. `rollback_during_outage` still passes
- Cost: none known
- Remaining: old episodes of two hosts still alert (`:settled`); the cause was not traced, and no Rust test shows it. New with this fix, though as in 0.2.1: events from over a horizon before the removal that reach their site during the absence are not evaluated until another event arrives. By the code, a node that restarts between the removal and the end of the derivation still evaluates everything

A rule that returned was derived as far back as before, and every derived fact was also evaluated. A threshold that had been lowered since then raised alerts for weeks of old activity.

An index now remembers when the rule left the pack. Facts from over one horizon before that are stored as evidence, and not evaluated.

That time is in memory only, because the index's checkpoint has no field for it. Without it a node evaluates everything, which loses nothing. A test with a restart during the absence did not show the old alerts.
Not tried: evaluating by log position instead of by event time, which would cover the late events.
