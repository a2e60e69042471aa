# N22: slow role holders keep their roles
- Class: P
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-sim/tests/simulation/slow_roles.rs`: `a_stuttering_mirror_loses_the_uplink`, `a_stuttering_gateway_loses_its_role`, `tree_roots_with_slow_processors_lose_their_roles`
- Cost: a role moves twice for each slow period, as for a failure
- Remaining: a slow node keeps a role that no other can take, such as that of the only open node of the only shore site. So it does once a third of its site, or 16 nodes, are demoted

The role holders of a vessel were stopped for 0.3 s at a time. That is too short for the failure detector, so they kept their roles. With 10% of the lines matching, the vessel's alerts took up to 53 s on release 0.2.3.

Since [N8](N8-replication-without-backpressure.md)'s fix, a slow tree root also slows the inputs of its site's busy nodes.

A role holder that is much slower than its peers now [demotes itself](../../design/slow-roles.md).
