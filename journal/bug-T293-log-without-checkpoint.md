# T293: a log that did not exist at the stop loses its rotations
- Class: L
- State: partly fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_without_a_checkpoint_loses_no_rotation_from_before_the_start`, `a_rotation_from_before_the_start_is_read_although_its_log_has_never_appeared`; expected to fail: `a_rotation_that_appears_after_the_start_is_read_without_its_log`
- Rerun: `rotation_without_checkpoint` failed for the tester and passes now. One of two runs of `rotation_fuzz:zone-3` lost 2 lines of one `nocreate` log; its history fits the remaining case, which was not confirmed
- Cost: none known
- Remaining: if the directory of such a log is mounted after the start, or the log is created and rotated between two scans, its rotation is read only when the log reappears, and may be lost if the node restarts first

The time of the last scan came from the checkpoints, and there were none. The offsets file is now written even if it is empty, and its modification
time stands in. That time also applies to a log that first appears long after the start.

Rotations were found only from their log's name. The first scan now also derives the names of missing logs from the rotations in the pattern's
directories, and reads those that changed since the offsets were saved. Later scans do not: a dated log such as `app-20270108.log` looks like a rotation of `app.log`, and would be read again once it is compressed.
