# T336: a burst deletes original lines that fit the budget
- Class: L
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-runtime/src/line_store.rs`: `lines_that_await_compression_evict_no_others`, `a_burst_that_enforces_the_budget_stays_within_it_and_evicts_no_line`
- Rerun: `lines_evicted_early` and its variants `4-1-2000` and `16-8-7000` failed for the tester and pass now. The two-minute form of `early_expiry` passes
- Cost: above the budget, an ingest worker compresses and syncs before its next step. Until then the store exceeds the budget by the lines of the steps in progress

The fix of [J3](J3-oversized-relp-message.md) moved the compression of a full segment to the sync, but the eviction still ran at the append, with the uncompressed length.

The sync now evicts, and only once no segment is left to compress. A worker that finds the store above its budget runs that sync itself.

An earlier fix let uncompressed segments exceed the budget by 128 MiB, and was undone because `early_expiry` (K15) then missed 50 of 50 episodes. The cause was
[T451](../storage/T451-refused-requests-store-lines.md): refused requests appended lines, and no sync compressed them. In a traced run they took 7 of 32 MiB. The only shore node passed 100%, and refused the vessel's
evidence (`record_over_budget`). All 50 episodes were listed after its budget was raised.
