# T414: an empty log that is named like a rotation of another log loses its own rotation
- Class: L
- State: partly fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `an_empty_log_with_the_name_of_a_rotation_keeps_its_rotation_across_a_restart`; expected to fail: `an_empty_log_with_the_name_of_a_rotation_keeps_a_rotation_between_two_polls`
- Rerun: `empty_numbered_log` failed for the tester and passes now
- Cost: none known
- Remaining: if such a log gets its first lines and is rotated between two polls of a running node, as when the node is behind, the rotation is read only when the log gets another line, and may be lost if the node restarts first. Release 0.2.0 had the log open

A matched file that is a prefix of an open log, and is named like its rotation, stays unopened, since `copytruncate` may be writing it. An empty `access_100234.log` beside
`access.log` is such a file. It had no checkpoint, so nothing searched for its rotations.

The first scan now searches the rotations of these files, as it does for absent logs. No fix of the remainder was tried, for lack of time.
