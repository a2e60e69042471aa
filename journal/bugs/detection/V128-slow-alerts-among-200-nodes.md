# V128: the slowest alert among 200 nodes with faults takes over 8 s
- Class: P
- State: open
- Found by: the benchmark with 200 nodes, 10% matching events and faults
- Test: none. It needs 200 real processes on an otherwise idle machine
- Cost: none, since nothing has changed
- Remaining: the slowest alert takes over 8 s, and the p99 is 4.1 to 4.5 s. Neither was measured again on 0.3.4

[Some causes](../../design/uplink-after-a-heal.md) are fixed, and the rest is not traced.
