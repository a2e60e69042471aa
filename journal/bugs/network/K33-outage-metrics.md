# K33: the backlog metric is 0 during an outage, and an excluded node says it is ready
- Class: W
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `the_backlog_and_the_age_of_the_last_contact_grow_during_an_outage`, `a_revoked_node_learns_it_and_is_not_ready`
- Rerun: `network:blocked_uplink` passes
- Cost: none known

Only a connected uplink counted its backlog. In 0.2 every node of a vessel counts the entries since the last contact, and a revoked or expired node is not ready.
