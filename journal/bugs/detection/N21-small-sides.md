# N21: nodes on a small side of a cut list their side's alerts late
- Class: P
- State: open
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-proto/src/tests/large_sites.rs`: `every_node_of_a_small_side_lists_its_alert_in_time`, which passes, and so does not reproduce it
- Cost: none
- Remaining: in a large site that is cut into several small sides, a node can list an alert of its side almost a minute after the decision

A site of 60 nodes was cut into several small sides. On release 0.2.3, some nodes listed their own side's alerts up to 55 s after these had been decided.

The cause was not traced. In the harness, idle sides of 3 to 15 nodes list their alert on every node within 0.2 s of the first, at any time from 0 to 30 s after the cut. Under 2 events a second and node, all do within 5 s.
The run on real processes was not repeated.
