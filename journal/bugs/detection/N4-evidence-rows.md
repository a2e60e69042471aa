# N4: a nested rule's alert lists 11 events as 32
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-verdict/src/alert.rs`: `an_event_that_several_inner_rules_count_is_listed_once` and the four after it; `crates/hmesh-alerts/src/tests/migration.rs`: `schema_version_2_keeps_ids_and_output_progress_and_lists_each_event_once`
- Rerun: `evidence_rows` gives 11 for the count, the rows and the lines
- Cost: the upgrade reads every stored alert once
- Remaining: a verdict that carries only a sample states its number of facts, not of events, so `evidence_count` is extrapolated until the proof is complete
- Upgrade: an event that matches several rules is one item of `evidence`, with its contributions in `matches`

A witness has one fact for each path from a detection rule to the top rule, and each fact became a row. The same happened to an event that matches two listed rules, to an array of counted values,
and to copies at two nodes. `Alert::group_evidence` now merges the rows of one event. It works on the rows alone, so it also migrates the stored alerts, whose rules may be gone.

For a `risk_score` the row's weight is the sum of its matches, so that the weights still add up to the score. Of several copies, the least listed node's is shown, so that the rows still name two sources.
