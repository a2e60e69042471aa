# T71: publishing a former pack again loses a renamed rule's evidence, and repeats its alerts
- Class: L, W
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-rules/tests/sigma/rollback.rs`: `a_rule_keeps_its_original_name_through_a_removal_or_a_rollback`
- Rerun: `rename_rollback` failed for the tester and passes now
- Cost: the generated `lineage.json` keeps the last 4,096 removed rules, at about 150 bytes each

A rule was renamed, one pack lacked it, and the former directory was published again. The rule's evidence stopped counting, and its
episodes were listed again under new ids.

`continue_pack` compared a pack only with the rules that the previous one had. The lineage now also keeps removed rules and former
names. A rule that continues no present rule continues the one that last had its name, or a removed one with its `id` or definition.
That also covers a rollback over a rename and an edit, which lost the evidence in the same way.
