# K24: a node without a route to the shore keeps its role
- Class: L
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `the_first_ranked_nodes_may_have_no_route`
- Rerun: `promise_gateway_route` passes
- Cost: small route tests while no other site is heard

Roles followed a hash alone. In 0.2 a node that cannot reach other sites while its peers can ranks last ([roles follow capability](../../design/roles-follow-capability.md)).
