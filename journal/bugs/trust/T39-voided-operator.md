# T39: a voided operator's revocations apply on some nodes only
- Class: S
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/parts/control.rs`: `a_revoked_operator_s_revocations_apply_only_if_retained_in_any_order`, `operators_that_revoke_each_other_are_both_revoked_until_a_third_decides_in_any_order`
- Rerun: `voided_operator` passed its one run before this fix, and passes now. The permutation tests failed before
- Cost: a server with an empty disk answers 503 to `GET /v1/control/revocations`, and refuses to revoke an operator, until it has reached a peer. A revoked operator's key can make each node store 256 revocations of 8 KiB, if a node relays them
- Upgrade: if an operator was revoked with `--void-history` under 0.1, its own revocations become void on every node. Repeat them with a valid operator as soon as the first site runs 0.2 (T263)

A node applied a revocation for good if it came before its signer's, and refused it otherwise. So a wiped node readmitted keys, and a stolen
operator's revocation on a cut-off vessel stayed in force there and nowhere else.

Nodes now store all revocations, and `control/precedence.rs` computes those in force from the set: one counts unless its signer's revocation
voids it. `hmesh revoke --void-history` of an operator retains the revocations that the server knows, so it readmits nobody. The tests apply
every order of the records, and a restart.

Nothing shows which of two operators that revoke each other is the thief. Both are then revoked, with what each record retains, until a third operator
revokes one of them. Applying every revocation whoever signed it was rejected: a revoked key could then exclude any node for good.
