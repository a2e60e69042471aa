# T336: a burst deletes original lines that fit the budget
- Class: L
- State: open
- Found by: a tester of the input and counting fixes, a model
- Test: expected to fail: `crates/hmesh-node/src/ingest/lines.rs`: `lines_that_await_compression_evict_no_others`
- Rerun: `lines_evicted_early` failed for the tester; not rerun since the fix was undone
- Cost: none
- Remaining: a burst whose uncompressed lines exceed the free part of their budget deletes earlier original lines. Evidence and alerts stay. It was shown with budgets of 4 to 32 MiB

The fix of [J3](bug-J3-oversized-relp-message.md) moved the compression of a full segment to the sync, but the eviction still ran at the append, with the uncompressed length.

The fix let segments that await compression exceed the budget by 128 MiB. It passed its check, but made `early_expiry` (K15) fail: a shore node with a
full budget of 32 MiB listed 0 of 50 episodes after a heal. That is worse, so it is undone. How the excess hid the episodes was not traced.
