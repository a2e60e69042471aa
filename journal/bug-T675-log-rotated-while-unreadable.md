# T675: a log that is rotated while the node may not read it is never read
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_that_was_rotated_while_unreadable_is_read_once_its_mode_is_corrected`, `a_log_that_was_rotated_while_it_waited_for_a_descriptor_is_read`, `waiting_logs_lose_and_repeat_no_rotation_if_descriptors_become_free_one_at_a_time`
- Rerun: `unreadable_log_rotated` failed for the tester and passes now. `waiting_log_rotated` counted 10 of 40 lines on 0.2.2, and passes now
- Cost: the offsets file has an entry with `is_waiting` for each such log. Earlier releases ignore that field

A log that could not be opened, for its mode or for lack of a descriptor, had no checkpoint. So its first opening searched only for rotations since the previous scan.

It now gets a waiting checkpoint, which is saved and only dates its unread rotations. They are searched for once the log opens or disappears, and at each scan until all of them are open.

The first fix used the checkpoints of missing logs. It did not cover descriptors, and caused [T801](bug-T801-unreadable-logs-stall-restart.md).
