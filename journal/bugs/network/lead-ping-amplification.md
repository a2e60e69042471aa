# Lead: an unauthenticated ping gets twelve times its size back
- Class: S
- State: fixed
- Found by: the operator tester, a model, from reading
- Test: `crates/hmesh-proto/src/tests/probes.rs`: `a_flood_of_unauthenticated_pings_is_not_amplified`
- Rerun: no check exists. The test failed before
- Cost: during such a flood, a node with an empty disk learns more slowly of members that its `peers` do not list

A node answers a ping that it cannot authenticate with its certificate, to an address that may be forged. It now sends at most ten such answers a second,
after a burst of 512. That is about 3 kB/s, whatever the rate of the pings.
