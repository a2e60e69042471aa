# S8: a vessel takes copies for a second source if its uplink changes while it asks for the originals
- Class: W
- State: fixed
- Found by: the simulator, seeds 134 and 139 of `--features copied-bursts`
- Test: `crates/hmesh-sim/tests/simulation/promises.rs`: `copies_of_many_entities_at_once_break_no_promise`
- Cost: for 10 s after an owner has found copies, a vessel that is cut off delays its alerts by node by up to 20 s

A shore node has all events of 150 entities, and two nodes of a vessel later get half of them each. The requests for copies take over 10 s of the link. The uplink changes meanwhile, and all 150 entities alert
within seconds, although the sites are connected again long before the permitted 30 s.

In seed 139 the gateway is killed. Seed 134 has no fault at that time: the uplink fails 14 s into the burst. Whether the answers congest it was not traced.

## Fix

The gateway asks once for all deciders, proofs are paced, and a request [follows a failover](../../design/awaiting-copies.md).

## The partial fix of release 0.3.0

A missing link counts as "not connected", because a vessel that has just been cut off must alert within 5 s. But a request whose deadline was extended has shown that its link worked, and has left
that deadline behind. So if such a request ends unanswered, the node treats the owner's answer as required for 7 s, even without a link.

Together with the smaller answers of N41, seeds 134, 139, 257 and 311 pass. Seeds 181 and 431 still fail; they were not traced. A standby that takes over has no such state unless it had requests of its own.
In 80 seeds of `copied-bursts`, the p99 in a site is 6.1 s with this fix and those of N24 and N41, and 5.5 s without them.
