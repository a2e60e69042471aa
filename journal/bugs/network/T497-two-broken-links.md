# T497: if the root cannot reach its next two nodes, their events stay on those two disks
- Class: L
- State: fixed
- Found by: an operator tester of 0.2.1, a model
- Test: `crates/hmesh-proto/src/tests/tree.rs`: `evidence_reaches_every_node_in_time_although_the_root_is_cut_from_its_successors`
- Rerun: `two_link_cuts` failed for the tester and passes now
- Cost: none known

After [T273](T273-cut-between-root-and-successor.md), a root that only suspects its predecessor also subscribed to its successor. If that one could not
reach the real root either, it was already a child, and the two stayed apart from the tree.

Such a root now subscribes to the first of its children that does not subscribe to it, which therefore still follows the real root.
