# S12: the first report on a new uplink ends a vessel's lag
- Class: W
- State: fixed
- Found by: the simulator, default seed 5375
- Test: `crates/hmesh-sim/tests/simulation/false_alerts.rs`: `a_late_report_on_a_new_uplink_does_not_end_the_lag_of_a_vessel`
- Cost: a site counts as lagging for 7 s after its first report without a backlog. An alert by node can then take one more round trip to it

A saturated vessel had reported a backlog at 52 s, and a request for copies was waiting for it. At 55 s it changed its uplink. A lag is [measured for each link](../../design/awaiting-copies.md#making-a-lag-visible),
so the first report on the new one had no backlog. That report arrived at 63 s, when the 7 s since the last report of a backlog had passed. The new mirror did not ask the vessel,
answered "complete, no copies" from its own index, and the owner raised a false alert.

The 7 s now start at the first report without a backlog, which leaves the new link time to measure its lag. The seed's trace is the same up to that request, which now waits.

In 100 default seeds from 5300, failures went from 1 to 0. The p99 in a site went from 2.8 to 3.3 s, and near a fault from 3.1 to 3.4 s (simulated, one run each).

Asking a vessel whose reports resume after a stale one was tried first, and changed nothing: after 11 s, the former report was still fresh.
