# T676: a rotation that arrives after its new log, as from rsync, is never read
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_rotation_that_arrives_over_5_minutes_after_its_new_log_is_read`
- Cost: see [file-input.md](../../design/file-input.md)

A rotation is a candidate whenever it arrives, and its content gives its checkpoint ([file-input.md](../../design/file-input.md)).

## Before 0.3

Rotations were searched only in the scan that found the log replaced. If the old file was deleted by then, they are now searched again at each change of the directory, while that file is open, which is 5 minutes.

A first attempt used the directory's modification time, and failed the check: `rsync -a` resets it. The change time is now used too.

A second attempt marked the finished checkpoint of a replaced log, and went on searching from its time. It passed the expected-failure test, and was not kept. A restart within the 5 minutes still lost the rotation.
And after three more copies of the log, the rotation was read from its start, so its known lines were read again: the checkpoint of its content had been removed as old.
