# T611: each publication restarts the three days in which a removed rule counts as rolled back
- Class: W
- State: fixed
- Found by: a tester, a model. A regression of [T499](T499-rollback-loses-old-evidence.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_rule_that_returns_after_weeks_raises_no_old_alert_although_the_pack_changed_meanwhile`, `a_restart_keeps_the_time_of_a_rule_s_removal`
- Rerun: `rule_returns_after_weeks` failed for the tester and passes now. `rollback_during_outage` and `rollback_evaluates_history` still pass
- Cost: version 3 of an index's checkpoint, which no earlier release writes, also has the time of each removal

The limit compared the new pack with the previous one. It now uses the time of the rule's removal ([T610](T610-returning-rule-evaluates-history.md)).
A first fix kept that time only in memory, so a restart lost it. It is now committed with the index.
