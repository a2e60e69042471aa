# T860: a second rollback evaluates the late events of the first absence again
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model. A regression of a fix of [T610](T610-returning-rule-evaluates-history.md) that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_second_rollback_does_not_evaluate_the_first_absence_again`
- Rerun: `second_rollback` failed for the tester and passes now
- Cost: none known

An entry counted as one of the absence if a pack without the rule had matched it, also a pack of an earlier absence. Under a lowered threshold, that raised old alerts.

The pack now decides only in an index that lacks the positions of the removal.
