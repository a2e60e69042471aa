# T304: after a site authority's revocation, its ring owners' settled episodes are never decided again
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `settled_episodes_are_decided_again_if_a_revocation_keeps_only_other_nodes_history`
- Rerun: `revoked_site_authority` failed for the tester and passes now
- Cost: the ring evaluates the retention period once after each revocation of a site authority. If one is issued while 0.2.0 nodes remain, they and the upgraded ones ignore each other's settlements, and evaluate more
- Upgrade: a site authority's revocation by 0.2.0 reopens no settlement. Issue it again, with the same `--keep-history-of`, to have those episodes decided

Only a revocation that named no origin counted as voiding history (T37). That of a site authority named the authority itself, although it voids the nodes that it does not name.

A revocation now counts unless it names the key's owner. For a site authority, `hmesh revoke` names a placeholder instead, because an empty list would keep a later `--keep-history-of` from having any effect.
