# N64: a lag that few nodes of a large site see can be noticed too late
- Class: W
- State: fixed
- Found by: reading the code
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_lag_that_no_probe_has_shown_makes_no_copy_a_second_source`
- Cost: a witness by node costs a round of pings in each asked site, at most one a second for each node of the core

This remained of [N30](N30-copy-during-replication-lag.md). A site [learned of a lag](../../design/awaiting-copies.md#making-a-lag-visible) from the log ends in probes, of which each node sends one a second.
If only a few members of a large site lacked a node's entries, more than 5 s could pass until one of them exchanges a probe with it.

A site's answer now always rests on a poll of its members. A node without a parent in the tree also reports a lag. [Awaiting copies](../../design/awaiting-copies.md#confirmation-instead-of-silence) has the rule, and [N81](N81-relay-drops-toward-a-server.md) what a faulty relay can still do.
