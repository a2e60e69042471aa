# K27: ports behind a firewall or NAT lose alerts
- Class: L
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `a_firewall_may_admit_only_three_seeds`, `a_nat_may_forward_ports_to_only_three_nodes`, `nodes_behind_one_to_one_nat_need_no_advertised_address`; `tests/operations/networks`
- Rerun: `network:three_exposed`, `network:port_forwards` and `network:one_to_one_nat` pass
- Cost: none known

A site announced its delegates whether or not anybody could dial them. In 0.2 it announces the nodes that an outsider has reached, at the address that the outsider used ([roles follow capability](../../design/roles-follow-capability.md)).
