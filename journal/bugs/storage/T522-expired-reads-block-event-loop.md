# T522: a subscription reads all expired chunks of a segment in one turn of the event loop
- Class: P
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `an_emptied_node_awaits_no_expired_evidence_and_its_peer_reads_that_in_slices`
- Rerun: reproduced in the protocol harness only, as a count of reads. The stall was not timed
- Cost: see T431
- Upgrade: a restarted 0.2.1 node can await, once and for up to 30 s, the expired chunks of an upgraded peer beyond the first 1,024

`subtract_expired` and the sending of a backlog both read expired chunks without a limit. A segment of 64 MiB can have about 80,000.

Each now reads at most 1,024 in a turn. The others are announced, and withdrawn with the message of [T431](T431-refill-never-completes.md) when the backlog skips them. That also ends the wait of an
emptied node for expired chunks in the middle of a log, which [T274](T274-expired-evidence-is-announced.md) had left.
