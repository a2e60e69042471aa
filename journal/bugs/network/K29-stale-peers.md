# K29: a site splits for good after new addresses and a restart
- Class: L
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `a_site_stays_whole_when_its_nodes_change_addresses_and_restart`
- Rerun: `network:stale_peers` passes
- Cost: none known

The configured addresses replaced the learned ones at each start. Release 0.2 tries both. A race remained: see [U1](U1-site-splits-after-new-addresses.md).
