# T182: a revoked operator's revocations on a cut-off vessel stay in force after the heal
- Class: S
- State: fixed
- Found by: a tester of this round's fixes, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `revoking_an_operator_undoes_its_revocations_of_every_peer_of_a_cut_off_vessel`; `crates/hmesh-proto/src/tests/parts/control.rs`: `a_revoked_peer_can_deliver_only_a_valid_revocation_of_the_operator_that_revoked_it`
- Rerun: `undone_revocation:shore_nodes` and `:vessel_nodes` failed for the tester and pass now
- Cost: a revoked peer's connection stays open for up to 5 s, without a link. A revoked vessel node that keeps running dials the shore every 5 minutes, about 2 MB a day (computed)

A stolen operator key revoked the shore nodes on a cut-off vessel. After the heal the vessel refused each of them before control records were compared, so it never learned
that the key was revoked.

A peer that receives its own revocation now answers with the revocations of that record's signer, and the refusing end waits for them (`control/rejection.rs`).
It applies only a valid operator's revocation of that signer, so a revoked node cannot deliver a revoked operator's counter-revocation.

That was not enough for a vessel whose nodes were all revoked, because a revoked node never dialled the shore. It now does every 10 s, and pauses for 5 minutes after
the shore has refused it. A fixed 5 minutes was tried first, and `:vessel_nodes` failed with it.
