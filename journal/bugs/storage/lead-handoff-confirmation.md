# Lead: a backlog toward any neighbour delays a handoff
- Class: P
- State: fixed
- Found by: a model, from reading
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_backlog_toward_another_node_does_not_delay_a_handoff`
- Cost: during a handoff, a node sends the archive its unconfirmed ranges once a second

A node that may hold the only copy of old evidence keeps it until an archive has it. It inferred that from 3 s without a backlog on *any* of its tree
links, because the archive might take the entries from a third node. With steady backlog traffic that never happened, and the node kept its whole history.

It now records what it holds at the start, and asks the archive which of that it has, with the message of the [backpressure](../../design/backpressure.md).
