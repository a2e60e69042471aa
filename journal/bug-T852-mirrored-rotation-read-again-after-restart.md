# T852: a rotation that rsync has delivered is read again after a restart
- Class: W
- State: open
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: expected failure: `a_mirrored_rotation_is_not_read_again_after_a_restart`
- Rerun: none; `mirrored_rotation_restart` failed for the tester, also on 0.2.2
- Cost: none known
- Remaining: if a log grows and is rotated between two copies, a restart within 5 minutes reads the lines that only the rotation had again. Lines without a zone then count twice if the zone has changed

A remainder of [T803](bug-T803-replaced-log-read-again-after-restart.md). From the code: the deleted copy is not `is_copied`, so `get_checkpoints` saves it. It resumes in the rotation, before that rotation's later checkpoint.

No fix was tried, for lack of time.
