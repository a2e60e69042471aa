# T711: after a threshold is lowered, an empty disk or late evidence alerts on old activity
- Class: W
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `a_node_with_an_empty_disk_raises_no_old_alert_under_a_lowered_threshold`, `late_evidence_raises_the_old_episodes_that_an_earlier_version_has_too`
- Cost: each old episode of a changed rule costs a search and a read of its entries
- Remaining: a change that release 0.2 published has no history, and behaves as before until its earlier events expire

The option that was not tried is the fix. See [the scope of a rule change](../../design/rule-scope.md).

## Up to release 0.2.3

The lead was a node that is killed in its first minute. An index is first committed after a minute, so that node rebuilds it. The test needs no revocation.

An index evaluates every fact that it receives under the current rule. The look-back limits only the pass over the facts that it already has.

Tried: a node that started with an empty disk refuses a witness from before the look-back. That removed the alert, but also those of late events, even if they met the former threshold too. Three existing
tests of such events failed. A missed attack is worse.

Not tried: refusing only an episode that no earlier version of its rule has, and that has no entry from after the change. That needs the former rules, a search under each, and the pack of every fact, which indexes and feeds lack.
