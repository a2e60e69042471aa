# N62: on a vessel with release 0.2.3, a flood hides a second node's event
- Class: L
- State: open
- Found by: a tester on real processes, a model
- Test: none. It needs the executable of 0.2.3
- Cost: none, since nothing has changed
- Remaining: no alert for a flood at one node of that vessel and another event of the same host at a second node on board

One node of the vessel got 102 events of one host. Another got one further event of that host, dated 100 s or 3,000 s after the flood. In 8 of 8 cases no alert came within 130 s.
The result is the same with a shore on 0.2.3, on 0.3.0 and on bd56308. An upgraded vessel alerts, and the old one does after 32 s if the second node is ashore.

That is wider than the limit of [N42](N42-replay-of-a-flood-after-the-loss-of-its-disk.md), which ends 30 s after the flood. The cause was not traced.
