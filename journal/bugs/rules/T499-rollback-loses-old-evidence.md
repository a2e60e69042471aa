# T499: the rollback of a rule's removal loses the by-node episodes of a vessel's outage
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `a_rule_that_returns_after_four_days_keeps_its_old_evidence`, `late_evidence_raises_the_old_episodes_that_an_earlier_version_has_too`
- Cost: a new rule reads all stored entries once, in the background

Every rule is derived from all stored entries. That raises no old alerts any more, because the decision has the limit. See [the scope of a rule change](../../design/rule-scope.md).

## Up to release 0.2.3

An index forgot how far back it had a rule's facts when the rule left the pack. At its return, the rule was derived only from its new publication. Older witnesses without two hosts were then refused,
because their copies might be missing.

The index now keeps that time for a removed rule, and derives it as far back again. In 0.2.2 it did not after a rebuild.

The lineages of the held packs show which of them lacked a rule. If the index's pack is one of those, the returning rule is derived from all stored entries.

Doing so after over three days too passed the remaining test, and was undone: the ring then raised the alerts of the whole absence ([T790](T790-late-return-raises-old-alerts.md)).
