# N210: expired verdicts circulate between nodes, so their disks grow without limit
- Class: H
- State: fixed
- Found by: a [soak run](../../measurements/soak.md) of 0.3.2
- Test: `an_expired_verdict_with_a_receipt_returns_to_no_node_and_no_mirror` in `crates/hmesh-proto/src/tests/expiry.rs`
- Cost: a start reads up to 1,024 receipts. Nodes on earlier releases still pass such verdicts on

A verdict may not expire before a console has stored it, so nodes sent and accepted verdicts of any age. Storage deletes whole segments, so a node
keeps an expired verdict for a while. A peer that had deleted it fetched it again after a restart, a change of role, or when it forgot its deleted
positions. That peer stored it beside new verdicts, and so for another retention period, and served it in turn. Meanwhile its receipt expired, and
a verdict without a receipt stops the expiry of all newer ones.

A node now sends no other node an expired verdict that a receipt names. A console still gets it.
