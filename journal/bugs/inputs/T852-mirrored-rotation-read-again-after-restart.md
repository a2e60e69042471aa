# T852: a rotation that rsync has delivered is read again after a restart
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_mirrored_rotation_is_not_read_again_after_a_restart`; `tests/system/node/files.rs`: `each_line_counts_once_in_a_mirror_that_rsync_updates`
- Cost: see [file-input.md](../../design/file-input.md)

All copies of a content share one list of checkpoints, of which a file takes the greatest that it has ([file-input.md](../../design/file-input.md)).

## Before 0.3

A remainder of [T803](T803-replaced-log-read-again-after-restart.md). From the code: the deleted copy is not `is_copied`, so `get_checkpoints` saves it. It resumes in the rotation, before that rotation's later checkpoint.

No fix was tried, for lack of time.
