# T791: the rollback of one rule raises old alerts of another, whose threshold was lowered
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model. New in 0.2.3, with [T710](T710-ring-skips-a-rules-absence.md)'s fix
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `a_rollback_raises_no_old_alert_of_another_rule_whose_threshold_was_lowered`
- Cost: none

The ring still evaluates every rule again, and the filter gives the old episodes no verdict. See [the scope of a rule change](../../design/rule-scope.md).

## Up to release 0.2.3

A settlement covers all rules. The return voids those of the absence, so the ring evaluates that period again under every current rule. This is another trigger of [T711](T711-empty-disk-evaluates-history.md), whose attempt at a fix lost alerts.

T710's fix stays: it ended missed alerts, while these are true under the current rules. A settlement for each rule would be a new format, and was not tried.
