# K31: IPv6 seeds never connect, and host names are refused
- Class: H
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `host_names_are_resolved_late_and_again_when_their_address_fails`; `tests/operations/networks`: `ipv6_names`
- Rerun: `network:ipv6` and `network:host_names` pass
- Cost: none known

The default socket was IPv4 only, and failed sends were not logged. Release 0.2 listens on both versions, logs them, and resolves names.
