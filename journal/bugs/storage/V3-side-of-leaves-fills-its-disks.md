# V3: a cut-off side of leaves fills its disks with history, and misses attacks
- Class: P
- State: partly fixed
- Found by: an independent test of 0.3.3, by a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_side_of_leaves_that_cannot_store_its_history_keeps_detecting_with_old_evidence`
- Cost: a small gateway or server of such a side serves no archived history until the archives return
- Remaining: a node that had a floor before the cut has no postings below it, its own included, so the side does not count those events
- Expected failure: `a_side_without_archives_counts_its_own_events_below_an_earlier_floor`

The first nodes of the side copied the whole history, raised their floors, and ranked last, so the next ones did the same. A floor also drops a node's own postings, which the partial replicas need.

No floor rises without three complete archives now. A node does not start the copy if its own log, times the number of members, exceeds its room, and gives it up if the announced backlog does. It then keeps a partial replica.
