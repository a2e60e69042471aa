# T500: a restart forgets the episodes that `--void-history` of another site's node had reopened
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_start_reopens_the_episodes_of_voided_evidence_whatever_has_been_reported`
- Rerun: `void_then_crash` and `:upgrade` failed for the tester and pass now
- Cost: in a fleet with a revocation, a node decodes its stored verdicts once more after every start, at the lowest priority

This is the rest of [T307](T307-voided-source-episodes-not-decided-again.md). A port lost power 0.2 s after the revocation, or learned of it under 0.2.0, and 12 of 12 alerts stayed unverified.

The reporter reopens the episodes whose verdicts cite voided evidence, but only in memory, and only when the revocation arrives. A node now repeats that pass at every start. It does not rely on the
position of [T493](T493-restore-loses-revoked-mark.md), which can be committed before those episodes are decided. That pass lists no alert ([T612](../console/T612-restart-lists-deleted-alerts.md)). An episode that already has a valid verdict is cancelled by it.
