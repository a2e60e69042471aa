# T36: a revocation at a console that was just wiped destroys alerts
- Class: L
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_cut_off_vessel_delivers_the_alerts_and_evidence_of_its_revoked_node` (its server retains nothing), `a_wiped_console_has_the_fleet_s_records_only_after_it_has_reached_a_peer`
- Rerun: `revocation_after_wipe` passed on 0.2 before this fix, and passes now
- Cost: the three `GET /v1/control/` routes wait for a peer for up to 4.5 s after a start

The command retained what its server held, and a wiped console held nothing. For a node's key, 0.2 had fixed that: [the holders](../../design/revocation.md) retain its history.

No holder retains an operator's commands, and `rules publish` continues the pack that the server uses. Both commands now wait until the server has
compared its control records with a peer's, or has found none. A server with no record and no peer refuses to revoke an operator.
