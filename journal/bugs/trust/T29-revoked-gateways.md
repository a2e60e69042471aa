# T29: revoking a vessel's gateway and standby cuts the vessel off
- Class: L
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_vessel_whose_gateway_and_standby_are_revoked_excludes_both_and_delivers_alerts`
- Rerun: `revoked_gateways` and `:outage` each passed twice, on 0.2 before and after this round's changes to trust
- Cost: none known

Only the first two nodes dial, and the shore closed their connections before the record had crossed. Release 0.2 had fixed it: the shore
sends a revoked peer its revocation before it closes, and that node gives up its roles. This round only added the test.
