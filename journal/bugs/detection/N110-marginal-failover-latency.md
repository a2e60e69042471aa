# N110: the simulated p99 after the loss of an uplink's mirror is at its test's limit
- Class: P
- State: open
- Found by: the simulator
- Test: `crates/hmesh-sim/tests/simulation/failover.rs`: `alerts_stay_timely_when_the_uplinks_mirror_fails` passes on its own seeds; none fails
- Cost: none

The test requires a p99 of 3,300 ms over seeds 0 to 8. On 2ba10673, those and the next three groups of nine seeds give 2,928, 3,142, 3,569 and 2,913 ms. A change that only added one write of a file gave 3,559, 2,768, 3,166 and 3,103 ms,
and so failed it. That write was unnecessary and was removed, and the test passed again. The system is no faster for that. The promise of 5 s holds in all 72 runs.

In the one trace that was read, the new mirror was still asking the vessel for copies 5 s after the failure. A witness by node then needs several satellite round trips in a row, and one stall of the link delays all of them.

The same holds for `alerts_stay_timely_when_the_gateway_fails`, whose limit is 3,000 ms. With leaves, both tests failed (3,029 and 3,315 ms). They pass since the
gateway is [probed each second](../../design/slow-roles.md#the-standby-probes-the-gateway), but by chance: of eight groups of nine seeds, three exceed the gateway's limit and two the mirror's.
