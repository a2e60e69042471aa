# N21: nodes on a small side of a cut list their side's alerts late
- Class: P
- State: open
- Found by: a tester of 0.2.3, a model
- Test: none. It was seen on real processes, and has no reproduction in the harness
- Cost: none
- Remaining: in a large site that is cut into several small sides, a node can list an alert of its side almost a minute after the decision

A site of 60 nodes was cut into several small sides. On release 0.2.3, some nodes listed their own side's alerts up to 55 s after these had been decided.

The cause was not traced, and no fix was attempted.
