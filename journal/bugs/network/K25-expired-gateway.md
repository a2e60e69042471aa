# K25: a gateway with an expired certificate keeps its role
- Class: L
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `a_gateway_whose_certificate_expires_is_replaced_until_it_is_renewed`
- Rerun: `promise_expired_gateway` passes
- Cost: none known

Membership ignored expiry, but the shore refused the certificate. In 0.2 an expired node demotes itself, and its peers drop its probes.
