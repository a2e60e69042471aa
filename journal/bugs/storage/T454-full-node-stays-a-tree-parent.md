# T454: a full small node stays a parent in the tree and drops its children's evidence
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_node_that_exceeds_its_budget_ranks_after_those_that_are_only_small`
- Rerun: `full_node_in_tree` failed for the tester and passes now, in one run
- Cost: none known
- Upgrade: while a node exceeds its budget, upgraded and earlier nodes of its site disagree on the order of the nodes with a disk problem

A node that exceeds its budget ranked with those that are only small, and kept its children. It now ranks after them.
