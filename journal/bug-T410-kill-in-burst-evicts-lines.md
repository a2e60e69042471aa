# T410: a kill during a burst deletes original lines that fit the budget
- Class: L
- State: fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-node/src/ingest/lines.rs`: `lines_that_await_compression_evict_no_others_at_a_restart`
- Rerun: `lines_evicted_at_restart` failed for the tester and passes now
- Cost: the first acknowledgement after such a kill, or after an upgrade from 0.1, waits for the compression of up to 128 MiB. The store can exceed its budget until then

The fix of [T336](bug-T336-burst-evicts-original-lines.md) forgot at a start which segments awaited compression, and evicted with their full length.

The start now finds them by their first bytes, and the next sync compresses them.
