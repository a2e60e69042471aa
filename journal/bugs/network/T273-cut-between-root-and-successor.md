# T273: one broken link inside a site leaves the second node's events on a single disk
- Class: L
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/tree.rs`: `evidence_reaches_every_node_in_time_although_one_link_of_the_tree_is_cut`
- Rerun: `pair_cut` failed twice for the tester and passes now
- Cost: after a real failure of the root, the next two nodes have a second subscription until the root is declared dead

The second node of the role order could not reach the root, so it was the root in its own view and took no parent. All others
still saw the real root, so none took it as a parent. Lazy repair only pulls, so its events left only if another node chose it at random.

A root that is first only because it suspects another node now also subscribes to its successor.
