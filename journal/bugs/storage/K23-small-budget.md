# K23: the disk budget bounds nothing, yet a node at its budget answers 503 for good
- Class: H
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_small_node_stays_within_its_budget_and_accepts_events_while_a_shore_site_is_unreachable`
- Rerun: `small_budget` passes on 0.2 (at most 26.2 of 32 MiB, and status 200 throughout)
- Cost: none known

Release 0.2 had fixed this. A node that is no archive leaves its peers' old evidence to the archives, without waiting for a settlement.
