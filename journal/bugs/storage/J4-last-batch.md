# J4: damage in the last acknowledged batch passes for a torn write
- Class: L
- State: limit
- Found by: the earlier journal, and the storage tester, a model
- Test: `crates/hmesh-store/src/logs/tests.rs`: `damage_in_a_batch_without_a_sync_marker_is_told_from_a_torn_write`; of the limit: `a_truncated_last_batch_is_dropped_whole_so_that_peers_refill_it`
- Rerun: `last_batch` failed before and passes now
- Cost: none known
- Remaining: if the `Synced` frame is lost too, a truncation or a zeroed sector in the last batch is logged as a torn write, and not counted

Without the `Synced` frame, all damage in the last batch was taken for a torn write. A power loss can only truncate a file or leave whole
sectors unwritten, so any other damage is now logged and counted as corruption. Either way, peers refill the chunk.

No fix exists for the rest without a second sync for each acknowledgement: a sector that the disk zeroes after the sync leaves the same bytes as
one that was never written. Only the report differs, not what is lost.

A prototype also appended each synced length to a second file, without a sync. It was not kept. It cannot cover a power loss, which may drop
that append too, and the expected failure still failed. It would cover a WAL that is truncated after a mere crash, at the price of a new stored file
and another write for each acknowledgement. Five store tests that count the files would have to change. That part is not proven unfixable.

A read error in the WAL still stops the start, since going on would discard entries that the next read may return. The documented remedy
is now a copy of that file without its bad blocks, in place of an empty directory.

## Limit

In one history a power loss tears a batch before its sync, and nobody is told that it was stored. In the other the batch is synced and acknowledged, and the disk then drops the same sectors. The bytes are equal, and
only the second is corruption. The store drops the batch whole and accepts it again, so peers refill it.
