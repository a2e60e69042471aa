# T336: a burst deletes original lines that fit the budget
- Class: L
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-node/src/ingest/lines.rs`: `lines_that_await_compression_evict_no_others`
- Rerun: `lines_evicted_early` failed for the tester and passes now
- Cost: until the next sync, uncompressed lines can exceed `matched_lines_mib` by up to 128 MiB

The fix of [J3](bug-J3-oversized-relp-message.md) moved the compression of a full segment to the sync, but the eviction still ran at the append, with the uncompressed length.

Segments that await compression now count only beyond 128 MiB, twice the default of `max_pending_mib`. The sync evicts after each compression.
