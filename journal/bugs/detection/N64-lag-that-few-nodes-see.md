# N64: a lag that few nodes of a large site see can be noticed too late
- Class: W
- State: open
- Found by: reading the code
- Test: none. It has not been observed
- Cost: none, since nothing has changed
- Remaining: a copy may count as a second source although its original is over 5 s old and that node is reachable

This is what remains of [N30](N30-copy-during-replication-lag.md). A site [learns of a lag](../../design/awaiting-copies.md#making-a-lag-visible) from the log ends in probes, of which each node sends one a second.
If only a few members of a large site lack a node's entries, more than 5 s can pass until one of them exchanges a probe with it. A watermark through the tree would be exact, and was not built.
