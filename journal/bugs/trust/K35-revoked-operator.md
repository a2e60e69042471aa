# K35: a revoked operator's pack stays in force after the heal
- Class: S
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `revoking_an_operator_undoes_its_pack_and_retirement_on_a_cut_off_vessel`
- Rerun: `promise_revoked_operator` passes on 0.2, before and after this round's changes to trust
- Cost: none known

A command was applied once and never undone. Release 0.2 computes the pack and the retirements from the set of valid records.
[T39](T39-voided-operator.md) does the same for revocations.
