# N8: an origin acknowledges faster than its peers replicate
- Class: L
- State: fixed
- Found by: a tester of overload, a model
- Test: `crates/hmesh-sim/tests/simulation/overload.rs`: `acknowledged_events_survive_two_disks_although_the_peers_are_much_slower`; `crates/hmesh-proto/src/tests/backpressure.rs`: `an_origin_keeps_within_seconds_of_ten_times_slower_peers` and five more
- Rerun: `check_replication_lag single` lost 28 of 228 requests on 0.2.3, the oldest acknowledged 56 s earlier, and loses none now
- Cost: a site ingests no faster than two peers replicate. A busy node polls three peers twice a second, and pauses for up to 2 s when it is cut off at over 2,000 matching events a second. Syslog over UDP is dropped when its queue fills meanwhile
- Remaining: what a node acknowledged while it was cut off reaches its peers as a backlog, which may take longer than 5 s

Subscriptions keep only positions, so a slow peer cost its origin nothing, and nothing told the origin about it. See [the design](../../design/backpressure.md).
