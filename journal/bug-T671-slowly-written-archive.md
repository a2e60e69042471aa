# T671: an archive that takes over 2 s to write is read in part
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `an_archive_is_read_once_wherever_its_writer_pauses`; expected failure: `an_archive_is_read_although_its_writer_pauses_for_over_5_minutes`
- Rerun: `slowly_written_archive` failed for the tester and passes now
- Cost: a damaged archive stays open for 5 minutes, and counts as `file_unreadable` meanwhile
- Remaining: the rest of an archive is lost if its writer stalls for over 5 minutes

The reader of an incomplete archive was dropped at its first error. It now stays open, and takes only whole lines. Once the file has grown and then been idle for 2 s, it is decompressed again and read from the offset.

Like a renamed log, it is closed after 5 minutes without growth. A damaged archive looks the same as a stalled one, and would otherwise keep its descriptor for good.

Keeping an incomplete archive open until it is deleted was tried, and passed the expected-failure test. But with 5 free descriptors and 5 damaged archives, a new log was still unread a day later, and each archive still counted as `file_unreadable`. That loss is worse, so the attempt was not kept.
