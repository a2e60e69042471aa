# K26: a gateway with a full disk keeps its roles
- Class: H
- State: fixed
- Found by: an earlier tester, a model
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `a_node_whose_disk_has_failed_ranks_before_one_without_a_route`
- Rerun: `stress_failed_disk` passes on 0.2
- Cost: none known

Release 0.2 had fixed it: a node ranks last after a failed sync, and rebuilds no index while its disk refuses writes.
