# V5: a revoked node acknowledges events that the fleet refuses
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `a_node_that_was_revoked_while_down_learns_it_from_its_own_site`
- Cost: a node whose revocation is later undone has refused events meanwhile

A node that reported `key_revoked` still answered 200, so its shippers did not fail over.

Only readiness read the revocation. A submission now fails too, as for a full disk: clients that retry get 503, and other inputs pause.
