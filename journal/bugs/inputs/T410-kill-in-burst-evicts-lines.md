# T410: a kill during a burst deletes original lines that fit the budget
- Class: L
- State: fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-runtime/src/line_store.rs`: `lines_that_await_compression_evict_no_others_at_a_restart`
- Rerun: `lines_evicted_at_restart` failed for the tester and passes now
- Cost: a start reads the first bytes of each segment of lines. Above the budget, it compresses segments before it serves

A start forgot which segments awaited compression, and evicted with their full length.

It now finds them by their first bytes. The eviction of [T336](T336-burst-evicts-original-lines.md) compresses them, and those of release 0.1, when it needs their space.
