# N86: a refill loses the retained entries of a revoked key, and never ends
- Class: L
- State: fixed
- Found by: the simulator, default seed 59, with the timing of two independent changes
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_mirror_resends_the_refilled_chunks_whose_certificate_the_gateway_lacks`
- Cost: none

Both nodes of a vessel lost their disks, and its uplink failed before the refill began. An operator on board then revoked the site's authority, keeping one node, which got a new key.
After the heal, a mirror offered 155 entries of that node's former log, of which 118 were retained.

The log's certificate came with its newest chunk, which the gateway refused as revoked. It then requested the older chunks again with the certificate. The mirror ignored that, because an uplink
carries no evidence toward a vessel. So those entries never arrived, and `/v1/score` kept answering 503.

A mirror now resends the chunks of every log that it has offered in a refill.
