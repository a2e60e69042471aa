# T790: after a rule's late return, one late event raises the cross-site alerts of its whole absence
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model. A regression of a fix of [T499](T499-rollback-loses-old-evidence.md) that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_late_event_after_a_rule_s_late_return_raises_no_alert_of_its_absence`
- Rerun: `late_return_at_ring` failed for the tester and passes now
- Cost: T499 remains for a rule that returns after over three days

A rule returned after five days, and was derived from all stored entries. Its site did not evaluate the old facts, but the ring evaluates all that it loads. One late event sent 30 old alerts to the outputs.

Such a rule is again derived like a new one, as in 0.2.2.
