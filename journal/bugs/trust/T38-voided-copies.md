# T38: a voided node's copies go on hiding attacks
- Class: L
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `copies_at_a_voided_node_hide_no_attack`, `a_restart_does_not_skip_the_evaluation_without_a_voided_node_s_copies`
- Rerun: `void_history_copies` passes on 0.2 only because its lines name three hosts, which are two sources now. A port in which they name one failed before (0 of 20) and passes now
- Cost: when a site's revoked evidence changes, each of its nodes reads its whole index once, in the background

Revoked facts were only masked. The search for a witness reads all facts first, and found that one node had every event.

A site's engine now leaves revoked facts out of every evaluation, and evaluates its stored facts again when that set changes. For a correlation that has been
changed, that starts one timespan before its last change. Upper bounds and feeds still include the facts, since a position can become valid again. Ring owners
already audit copies, and drop those whose proof is revoked.

A node that stops before that evaluation has ended repeats it, because its index's checkpoint still names the revoked positions. No test covers this: the
harness keeps no index across a restart.

Retracting each fact was rejected: retractions stay in memory, and a node's history has millions of facts.
