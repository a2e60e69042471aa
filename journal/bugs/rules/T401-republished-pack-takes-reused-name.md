# T401: an old pack that a stale server publishes again gives a rule the evidence of its name's later holder
- Class: W, L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/identity.rs`: `an_old_pack_that_a_stale_server_publishes_again_keeps_its_history`, `the_history_of_an_old_pack_that_was_published_again_counts_for_no_other_rule`
- Cost: none
- Remaining: an old directory from before its first publication with release 0.3 has no `hmesh-id`, and is paired by name as before

The old files have their own `hmesh-id`, which tells a rollback from an edit. See [rule identity](../../design/rule-identity.md).

## Up to release 0.2.3

The old pack inherits the reused name's new id, as in 0.2.0. Its pack id is unchanged, so the fix of [T95](T95-stale-server-forgets-renames.md) made every node log its whole history of that rule again under
the other rule's id. The next publication of the newer pack then raised false alerts from it. Nodes now translate nothing under the id of a pack that was also published before the renames.

The translation had kept the earlier events while the old pack applied, but only by inflating the other rule.

One attempt for the rest failed. A detection rule inherited no name if the missed pack had its definition under its own original name. The old logins then counted. But the next publication of the newer pack paired
the probe rule with the login rule by name, and `the_history_of_an_old_pack_that_was_published_again_counts_for_no_other_rule` got its false alert. So it traded an undercount for inflation.

The remainder does not depend on the outage. The same three publications at a connected console gave the same result, because a rule without an `id` continues the rule with its name, as docs/rules.md says.
The files cannot tell a rollback from an edit of that rule that also removes the other one.
