# T326: a node deletes old evidence before it has sent it to the returning archives
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_node_keeps_old_evidence_until_it_has_sent_it_to_a_returned_archive`
- Rerun: reproduced in the protocol harness only
- Cost: see T325

A node keeps its floor while it knows no archive, and raised it as soon as one was ready. If the origin had died meanwhile and the backlog was slow, the evidence was gone.
[T325](T325-former-archive-deletes-history.md) has the fix.
