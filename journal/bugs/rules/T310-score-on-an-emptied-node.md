# T310: an emptied node scores 0 for old events that arrived before the rule pack
- Class: W
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_node_with_an_empty_disk_scores_the_old_events_that_arrive_before_the_pack`
- Rerun: `underived_score` failed for the tester and passes now. Its case `new_rule` is [T272](T272-score-before-a-new-rule.md)
- Cost: an emptied node reads the evidence that it received before the pack a second time. It can then raise `retroactive` alerts for episodes of that evidence from before the publication, as it already did for evidence that arrived after the pack

A node with an empty disk indexes under its configured pack until the published one arrives. It then took every published rule for
new, and derived it only from the window of its publication, although it derives all entries that arrive later. An index that
started empty now derives everything for a pack that was published before the process started.
