# T455: withheld events stay for the retention period although over three quarters of the budget are used
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `other_files_count_toward_the_budget_that_limits_withheld_logs`
- Rerun: `withheld_blocks_full_node` failed for the tester and passes now
- Cost: a node with many alerts or lines reaches the limit of [T70](T70-withheld-deleted-before-pack.md) sooner, at the documented three quarters

The limit compared only the logs and indexes with the budget, so a node could refuse events before it deleted old withheld ones. It now counts the whole data directory, like the other limits.
