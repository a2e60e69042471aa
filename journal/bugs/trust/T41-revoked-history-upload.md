# T41: a revoked node's history is uploaded at every reconnect
- Class: P
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_reconnect_does_not_upload_voided_evidence_again`, `entries_that_are_retained_after_a_subscription_has_left_them_out_are_uploaded`
- Rerun: `revoked_history_upload` failed before and passes now
- Cost: none known

A subscriber left revoked positions out of its coverage, and the sender took them for missing. A subscription and the tree's announcement now omit them too.

A position can become valid again, when a holder retains it. Running subscriptions then send it.
