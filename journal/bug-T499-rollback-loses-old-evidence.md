# T499: the rollback of a rule's removal loses the by-node episodes of a vessel's outage
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_rollback_of_a_rule_s_removal_keeps_its_old_evidence`, `an_index_that_was_rebuilt_during_a_rule_s_absence_keeps_the_rule_s_old_evidence`; expected to fail: `a_rule_that_returns_after_four_days_keeps_its_old_evidence`
- Rerun: `rollback_during_outage` failed for the tester and passes now, also with `:group_by`. `rule_returns_after_weeks` still passes
- Cost: a rule's return reads the stored entries once. Within three days, it alerts on the episodes of the rule's absence
- Remaining: a rule that returns after over three days is a new rule: late events complete no episode of one host from before its return

An index forgot how far back it had a rule's facts when the rule left the pack. At its return, the rule was derived only from its new publication. Older witnesses without two hosts were then refused,
because their copies might be missing.

The index now keeps that time for a removed rule, and derives it as far back again. In 0.2.2 it did not after a rebuild.

The lineages of the held packs show which of them lacked a rule. If the index's pack is one of those, the returning rule is derived from all stored entries.

Doing so after over three days too passed the remaining test, and was undone: the ring then raised the alerts of the whole absence ([T790](bug-T790-late-return-raises-old-alerts.md)).
