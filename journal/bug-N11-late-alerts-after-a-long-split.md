# N11: after a long split of a small port, late alerts miss their deadline
- Class: P
- State: open
- Found by: a tester of 0.2.3, a model
- Test: none. It needs real processes and 600,000 events; the simulator's computation takes no time
- Cost: none
- Remaining: late alerts can take over 30 s after the heal of a busy site. None is lost

An otherwise idle port of four nodes was split in halves. Together they acknowledged 600,000 matching lines under the built-in pack, which is 12 minutes of a port of 250 nodes.
After the heal, the last late alert took 39 s on release 0.2.3, although the LAN carries that backlog in under a second.

This is [U2](bug-U2-late-alerts-after-a-large-heal.md) without 6,000 nodes or a saturated host. No fix was attempted. The intended one ends each slice of a backlog by the CPU time that it took.
