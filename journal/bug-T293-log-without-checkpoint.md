# T293: a log that did not exist at the stop loses its rotations
- Class: L
- State: partly fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_without_a_checkpoint_loses_no_rotation_from_before_the_start`; expected to fail: `a_rotation_from_before_the_start_is_read_although_its_log_has_never_appeared`
- Rerun: `rotation_without_checkpoint` failed for the tester and passes now
- Cost: none known
- Remaining: if a log is both created and rotated while the node is down, and is missing again at the start, its rotation is read only when the log reappears. If the pattern matches other logs and the node restarts before that, the rotation is not read

The time of the last scan came from the checkpoints, and there were none. The offsets file is now written even if it is empty, and its modification
time stands in. That time also applies to a log that first appears long after the start.

Rotations are found from their log's name. Deriving the log's name from a rotation's was not attempted.
