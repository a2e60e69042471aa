# T351: a ready node answers 503 for ever for a score from before a new correlation
- Class: P
- State: fixed
- Found by: the tester of the trust fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/mod.rs`: `an_archive_tells_a_node_a_score_that_precedes_its_rule`
- Rerun: both cases of `score_before_rule_503` failed for the tester and pass now
- Cost: none

Since [T272](T272-score-before-a-new-rule.md), an archive refuses such a score. A node that had forwarded the query took that
for "not ready". The archive now names the reason, and the node answers 400.

Since release 0.3 a new rule is derived over the whole retention period, so every retained time has a score.
