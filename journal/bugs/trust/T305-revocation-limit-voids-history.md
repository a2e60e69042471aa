# T305: after 256 answers to revocations, a node retains no more history
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `holders_retain_a_history_after_300_earlier_revocations`
- Rerun: `revocation_count` failed for the tester and passes now
- Cost: a compromised node can make each node store 32 KiB more for each revoked key. A 0.2.0 node refuses a holder's records beyond 256 until it is upgraded

A node could sign 256 control records in its life, and it signs about one for each revoked key. The limit now grows by four with each key that an operator revokes.
