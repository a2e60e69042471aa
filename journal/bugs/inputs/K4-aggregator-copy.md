# K4: a node with a copy of every line hides an attack
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/node/collectors.rs`: `a_node_with_a_copy_of_every_line_hides_no_attack`
- Rerun: `aggregator_copy` already passed on 0.2
- Cost: none known

The aggregator held every event, so 0.1 saw one source if its copies came first. Release 0.2 had fixed it with
[sources by host](../../design/sources-by-host.md), which no copy undoes.
