# T499: the rollback of a rule's removal loses the by-node episodes of a vessel's outage
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_rollback_of_a_rule_s_removal_keeps_its_old_evidence`; expected to fail: `a_rule_that_returns_after_four_days_keeps_its_old_evidence`
- Rerun: `rollback_during_outage` failed for the tester and passes now, also with `:group_by`
- Cost: the rollback reads the stored entries once, and alerts on the episodes of the rule's absence
- Remaining: a rule that returns over three days after the last change of the pack is a new rule: late events complete no episode of one host from before its return. The same holds at a node whose index was rebuilt during the absence

An index forgot how far back it had a rule's facts when the rule left the pack. At its return, the rule was derived only from its new publication. Older witnesses without two hosts were then refused,
because their copies might be missing.

The index now keeps that time for a removed rule, and derives it as far back again. Deriving also evaluates, so without a limit a rule that was switched off for weeks would send all episodes of those weeks
to the outputs. Not tried: deriving around the absence, which needs a second range in the index's checkpoint.
