# T24: a missing segment, or damage in the last batch, is not reported
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-store/src/logs/tests.rs`: `a_missing_or_emptied_file_is_counted_once`, `damage_in_a_batch_without_a_sync_marker_is_told_from_a_torn_write`
- Rerun: `missing_segment` and `last_batch` failed before and pass now; `missing_segment:emptied` passes
- Cost: none known

The start iterated over the files that exist, and took the shorter of the file's and the manifest's length. It now logs and counts a
missing or truncated segment, and a missing or emptied WAL. J4 has the last batch.
