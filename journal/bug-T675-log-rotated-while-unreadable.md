# T675: a log that is rotated while the node may not read it is never read
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_that_was_rotated_while_unreadable_is_read_once_its_mode_is_corrected`; expected failure: `a_log_that_was_rotated_while_it_waited_for_a_descriptor_is_read`
- Rerun: `unreadable_log_rotated` failed for the tester and passes now
- Cost: none known
- Remaining: a log that is rotated while it waits for the descriptor budget loses that rotation

A log that could not be opened had no checkpoint, so its first opening searched only for rotations since the previous scan. It now gets a missing checkpoint at offset 0, which is saved and kept for 7 days.

Logs that wait for a descriptor get none. By reading, one free descriptor would make all of them resume at once, fail and lose their checkpoints. That case was not attempted, and only the unit test shows it.
