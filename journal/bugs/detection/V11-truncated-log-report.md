# V11: after eight restarts, a node's report of its logs is truncated and taken for whole
- Class: W
- State: fixed
- Found by: a review of 0.3.3, and then the simulator
- Test: `crates/hmesh-sim/tests/simulation/false_alerts.rs`: `a_member_with_more_logs_than_a_probe_lists_is_not_confirmed_by_it`
- Cost: up to 10 bytes in each probe of a node with over 8 ranges. Each complete holder fetches its list once after a start of either, and when one of its logs expires

A node starts a log at each start, and its probes had room for 8 ranges, in the order of their random epochs. A holder that had those confirmed the member, although it lacked the entries of another log. Copies of those then passed for a second source.

A probe that omits ranges now ends with a hash of the ends of all closed logs. A holder fetches the list when that changes, and until then asks the member itself for copies. A report that cannot be decoded no longer counts as an empty one.

A higher limit would only move the bug. A holder cannot compute the hash from its own logs, because expiry differs between nodes.
