# S8: a vessel takes copies for a second source if its uplink changes while it asks for the originals
- Class: W
- State: open
- Found by: the simulator, seeds 134 and 139 of `--features copied-bursts`
- Test: expected to fail: `crates/hmesh-sim/tests/promises.rs`: `copies_of_many_entities_at_once_break_no_promise`
- Cost: none
- Remaining: a false alert by node, on one host's events that a shore node and two nodes on board all got

A shore node has all events of 150 entities, and two nodes of a vessel later get half of them each. The requests for copies take over 10 s of the link. The uplink changes meanwhile, and all 150 entities alert
within seconds, although the sites are connected again long before the permitted 30 s.

In seed 139 the gateway is killed. Seed 134 has no fault at that time: the uplink fails 14 s into the burst. Whether the answers congest it was not traced.
