# K16: revoking a node at the console loses its earlier evidence and alerts
- Class: L
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_shore_node_s_earlier_evidence_counts_unless_its_history_is_voided`, `a_cut_off_vessel_delivers_the_alerts_and_evidence_of_its_revoked_node`
- Rerun: `revocation` passes on 0.2, before and after this round's changes to trust
- Cost: a new kind of control record, which nodes sign

A revocation kept only what its server held. In release 0.2 the holders sign what they have when they learn of it: see [what a revocation keeps](../../design/revocation.md).
