# T410: a kill during a burst deletes original lines that fit the budget
- Class: L
- State: open
- Found by: a tester of the latest input fixes, a model
- Test: expected to fail: `crates/hmesh-node/src/ingest/lines.rs`: `lines_that_await_compression_evict_no_others_at_a_restart`
- Rerun: `lines_evicted_at_restart` failed for the tester; not rerun since the fix was undone
- Cost: none
- Remaining: as T336

The fix of [T336](bug-T336-burst-evicts-original-lines.md) forgot at a start which segments awaited compression, and evicted with their full length.

Its fix built on that of T336, and is undone with it.
