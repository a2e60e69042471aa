# T671: an archive that takes over 2 s to write is read in part
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `an_archive_is_read_although_its_writer_pauses_for_over_5_minutes`; `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `damaged_archives_keep_no_descriptor_and_are_reported_once`
- Cost: an incomplete archive is decompressed from its start whenever it has grown and then been idle for a second

An archive is closed at its end, complete or not, and is finished only for its present length and modification time. Growth makes it a candidate again, and no timer is involved ([file-input.md](../../design/file-input.md)).

## Before 0.3

The reader of an incomplete archive was dropped at its first error. It now stays open, and takes only whole lines. Once the file has grown and then been idle for 2 s, it is decompressed again and read from the offset.

Like a renamed log, it is closed after 5 minutes without growth. A damaged archive looks the same as a stalled one, and would otherwise keep its descriptor for good.

Keeping an incomplete archive open until it is deleted was tried, and passed the expected-failure test. But with 5 free descriptors and 5 damaged archives, a new log was still unread a day later, and each archive still counted as `file_unreadable`. That loss is worse, so the attempt was not kept.
