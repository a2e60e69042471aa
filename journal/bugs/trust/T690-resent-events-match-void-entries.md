# T690: a renewed node drops resent events whose first copies are void
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/renewal.rs`: `a_renewed_node_logs_the_repeats_of_its_void_entries`
- Rerun: `resent_after_authority_revocation` failed for the tester and passes now
- Cost: none known

A site authority enrolled a node, and the office renewed it. The authority's revocation then voided the node's earlier entries. When the logs were sent again, the node answered 200, and none of 20 attacks alerted.

A renewal keeps the key, so the repeat filter knew the earlier entries, and skipped their repeats. It now skips a repeat only if the first copy's position is not revoked.
