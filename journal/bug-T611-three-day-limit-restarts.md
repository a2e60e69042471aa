# T611: each publication restarts the three days in which a removed rule counts as rolled back
- Class: W
- State: partly fixed
- Found by: a tester, a model. A regression of [T499](bug-T499-rollback-loses-old-evidence.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_rule_that_returns_after_weeks_raises_no_old_alert_although_the_pack_changed_meanwhile`. No Rust test shows the remainder
- Rerun: none. `rule_returns_after_weeks` restarts its nodes, so by the code it still fails
- Cost: none known
- Remaining: a node that restarts during the absence measures it from the previous pack, and can alert on all episodes of a longer one

The limit compared the new pack with the previous one. It now uses the time of the rule's removal, which an index keeps in memory ([T610](bug-T610-returning-rule-evaluates-history.md)).
Not tried, for lack of time: storing that time in the index's checkpoint.
