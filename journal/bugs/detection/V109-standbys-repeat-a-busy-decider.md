# V109: standbys repeat the work of a decider that is only busy
- Class: P
- State: fixed
- Found by: runs of the dense fleet, by a model
- Test: `crates/hmesh-proto/src/tests/standbys.rs`
- Cost: a new message, `DeciderProgress`, five times a second from a decider with a queue. In a storm, a compromised node that feigns it delays the episodes that their first decider misses by 30 s

This is the second half of V18. A standby started after a fixed wait for each rank, so a busy fleet wrote 2 to 8 verdicts for each episode. The two exceptions for storms made a dead decider cost up to 5 s in a site, and 30 s at the ring.

A decider with a queue now [reports its progress](../../design/request-windows.md#standbys), and its standbys wait for as long as it does.
