# T34: a second revocation of a key voids what the first kept
- Class: L
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/parts/control.rs`: `repeated_revocations_retain_their_union_in_any_order`; `crates/hmesh-proto/src/tests/revocation.rs`: `revoking_the_holder_that_retained_a_history_does_not_void_that_history`
- Rerun: `repeated_revocation` passed before this fix, on 0.2's holders' records, and passes now
- Cost: none known

Revocations of one key retained their intersection, so one at the console voided what one at a site node had kept. In 0.2 the holders
signed a node's evidence again, which hid that. It still held for an operator's packs, which no holder retains.

Revocations now retain their union, and only `--void-history` and 0.1's records set an upper bound (`control/precedence.rs`). A server
reports no position that is already revoked, and holders answer only the first revocation that names a node, so a second one
retains nothing that arrived in between.

The same mistake had two more forms. Revoking the one holder that had answered for a node voided that node's history too: the other holders now
answer again. And holders retained only logs of the key's own site, so not a mirror's notices or a console's annotations. That has no test of its own.
