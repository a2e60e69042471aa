# T711: after a threshold is lowered, an empty disk or late evidence alerts on old activity
- Class: W
- State: open
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: expected to fail: `a_node_with_an_empty_disk_raises_no_old_alert_under_a_lowered_threshold`
- Rerun: reproduced in the protocol's tests only
- Cost: none
- Remaining: until the events from before the change expire, a node with an empty disk or a rebuilt index alerts on those that meet the new threshold. The ring does so for the period that late evidence makes it load. The alerts are true under the current rule and `retroactive`, but one without an earlier alert in its incident goes to the outputs

The lead was a node that is killed in its first minute. An index is first committed after a minute, so that node rebuilds it. The test needs no revocation.

An index evaluates every fact that it receives under the current rule. The look-back limits only the pass over the facts that it already has.

Tried: a node that started with an empty disk refuses a witness from before the look-back. That removed the alert, but also those of late events, even if they met the former threshold too. Three existing
tests of such events failed. A missed attack is worse.

Not tried: refusing only an episode that no earlier version of its rule has, and that has no entry from after the change. That needs the former rules, a search under each, and the pack of every fact, which indexes and feeds lack.
