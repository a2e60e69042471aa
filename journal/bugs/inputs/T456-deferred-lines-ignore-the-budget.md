# T456: deferred lines ignore the disk budget
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-ingest/src/pipeline/deferred.rs`: `deferred_lines_stay_within_their_share_of_the_disk_budget`
- Rerun: `deferred_lines_exceed_budget` failed for the tester and passes now
- Cost: a node with a budget below 1 GiB keeps fewer deferred lines

Their limit was 128 MiB at any budget, so rejected lines could make a small node refuse events. They now take at most an eighth of the budget, like the alert store and the matched lines.
