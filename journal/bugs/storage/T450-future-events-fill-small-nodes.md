# T450: one host whose clock is ahead makes every small node refuse events for hours
- Class: H
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_small_node_accepts_events_although_some_of_its_peers_evidence_is_dated_ahead`
- Rerun: `future_events_fill_small_nodes` failed for the tester and passes now. Its load takes 2% of the budget a second, so the nodes refused events for 45 to 82 s while their floors rose
- Cost: until the wrong date has passed, such a node keeps none of its peers' evidence and leaves lookups to the archives. It had ranked last already

A node frees space by raising its floor, which never passed the present. Storage deletes whole segments, so one event that was dated ahead kept its segment.

If the floor has reached the present and the disk is still at 80%, the floor now moves past those segments, by at most two days. It falls earlier only if other files shrink or the budget grows.
Verdicts still stay for 5 s, until the archives have them.
