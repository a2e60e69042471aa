# T521: a node deletes the last copy of evidence after a handoff that the receiver refused
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_node_keeps_old_evidence_while_the_returned_archives_exceed_their_budgets`, `a_former_mirror_keeps_its_copy_while_the_mirrors_exceed_their_budgets`
- Rerun: reproduced in the protocol harness only
- Cost: a handoff to an archive ends 3 s later. A former archive or mirror keeps its copy while its successors exceed their budgets

A handoff counted as complete once it was sent, but a node at 100% of its budget drops evidence. The sender then deleted its copy, which was the last if the origin was dead. Both kinds of handoff did so:
that of a site's history to an archive, and that of a former mirror.

A handoff now goes only to an archive that has not reported an exhausted budget, and ends if that still holds 3 s after the last piece. A former mirror applies the same test during its two minutes of waiting.
A node that regains room also repeats its subscriptions for handoffs.
