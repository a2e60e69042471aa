# T664: after a cut, a node raises false alerts before the flood logs have reached it
- Class: W
- State: fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `a_healed_node_waits_for_the_flood_log_that_shows_the_originals`
- Rerun: `heal_before_flood_logs` failed for the tester and passes now
- Cost: after a heal, scores get 503 and episodes without two hosts wait until the flood logs have arrived too, the latter for at most 30 s
- Upgrade: a 0.2.2 neighbour announces no flood logs

A new tree link announced only the unflooded evidence that the subscriber lacked. But only an entry of a flood log shows that its origin holds withheld events. Until that arrived,
another node's copies of those events passed for a second source.

The announcement now includes flood logs.
