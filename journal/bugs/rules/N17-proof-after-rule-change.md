# N17: after a rule changes, its earlier proofs no longer verify
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `tests/system/rule_changes.rs`: `proofs_verify_by_themselves_after_their_rules_have_changed`
- Cost: an exported proof includes a whole compressed pack, with its lists, and only release 0.3 reads it. The first start after the upgrade compiles each stored pack once
- Remaining: a proof under a `rules_directory` needs that directory if release 0.2 replaced it, or if the rule lists hundreds of rules

No server offered an earlier pack, and the alert named none. The export now starts with the operator-signed pack that has the verdict's rule. See [rule identity](../../design/rule-identity.md).
