# T720: after a refill, a node that is no archive answers scores with 503 for a day
- Class: P
- State: fixed
- Found by: a model that read the code; reproduced in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `archives_serve_scores_after_a_refill_of_evidence_below_the_floors_of_other_nodes`
- Rerun: only that test, which fails without the fix
- Cost: none known

A node serves no score while a refill is incomplete. A node with a floor never receives the refilled evidence below it, so its refill never ended. It asked an archive only
for windows that start below its floor.

It now also asks an archive while its own refill is incomplete. The archive answers 503 until the refill has really ended.
