# T260: a vessel stays cut off if a stolen key has also revoked the real operator on board
- Class: S
- State: fixed
- Found by: the list of leads, after T182. A tester reported it as T306
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_vessel_returns_after_a_stolen_key_has_revoked_the_operator_and_its_peers_on_board`, `a_vessel_accepts_no_counter_revocation_from_a_node_that_was_revoked_ashore`
- Rerun: `mutual_revocation` failed for the tester and passes now
- Cost: the first shore node that learns of a shore key's revocation signs an empty `Retain` record. A thief who holds a revoked operator key and a revoked shore node can revoke the operator through a vessel that dials that node, if the vessel has its revocation without any shore node's answer: one made only on board, or one that 0.2.0 made of a site's only node

The vessel refused the shore's answer, the revocation of the stolen key, because it took the real operator for revoked.

Accepting every revoked operator's answer would let a thief with both kinds of key undo their revocations at any time. So only a vessel accepts one, from a shore node
that it has dialled, and only while it holds no shore node's `Retain` answer to that node's revocation. Such an answer shows that the shore has applied the revocation. Without one, the revocation may
never have left the vessel, and the shore would accept the same record from the thief anyway.

The two operators are then both revoked, as after any mutual revocation, and the stolen key's other revocations are void.
