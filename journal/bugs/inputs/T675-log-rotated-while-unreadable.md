# T675: a log that is rotated while the node may not read it is never read
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_log_that_was_rotated_while_it_could_not_be_opened_is_read`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `unreadable_log_rotated` failed for the tester and passes now. `waiting_log_rotated` counted 10 of 40 lines on 0.2.2, and passes now
- Cost: the offsets file has an entry with `is_waiting` for each such log. Earlier releases ignore that field

A log that could not be opened, for its mode or for lack of a descriptor, had no checkpoint. So its first opening searched only for rotations since the previous scan.

It now gets a waiting checkpoint, which is saved and only dates its unread rotations. They are searched for once the log opens or disappears, and at each scan until all of them are open.

The first fix used the checkpoints of missing logs. It did not cover descriptors, and caused [T801](T801-unreadable-logs-stall-restart.md).
