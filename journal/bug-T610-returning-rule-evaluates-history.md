# T610: a rule that returns evaluates the whole retention period
- Class: W
- State: partly fixed
- Found by: a tester, a model. A regression of [T499](bug-T499-rollback-loses-old-evidence.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_rule_that_returns_evaluates_its_absence_and_no_earlier_episode`; expected to fail: `a_rule_that_returns_evaluates_late_events_of_its_absence`, `a_rollback_raises_no_alert_for_a_settled_episode_of_two_hosts`
- Rerun: `rollback_evaluates_history` and `:tuned` failed for the tester and pass now. `:settled` still fails with 50 old alerts. `rollback_during_outage` still passes
- Cost: none known
- Remaining: old episodes of two hosts still alert if the rule returns with a threshold that was lowered after them (`:settled`), as in 0.2.1. New with this fix, though as in 0.2.1: events from over a horizon before the removal that reach their site during the absence are not evaluated until another event arrives

A rule that returned was derived as far back as before, and every derived fact was also evaluated. A threshold that had been lowered since then raised alerts for weeks of old activity.

An index now remembers when the rule left the pack. Facts from over one horizon before that are stored as evidence, and not evaluated.

That time is in the index's checkpoint ([T611](bug-T611-three-day-limit-restarts.md)).

By the code, the episodes of two hosts come from the ring: `RingOwner::handle_new_rules` requests a full load of each rule that the previous pack lacked, and an owner does not know when that rule was removed.
No fix was tried, for lack of time. Not tried: evaluating by log position instead of by event time, which would cover the late events.
