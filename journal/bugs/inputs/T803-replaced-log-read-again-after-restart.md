# T803: a log that rsync has replaced is read again after a restart
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_log_that_is_replaced_with_a_longer_copy_is_not_read_again`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `replaced_log_restart` failed for the tester and passes now
- Cost: none known

The checkpoints of the deleted copies were saved too. After a restart the oldest resumed in the present file, and the others counted as `rotated_file_missing`. Lines without a zone then counted twice after a change of zone.

A deleted file's checkpoint is no longer saved while the file that took its name has all its content. Offsets that 0.2.2 saved can still show this, at the upgrade's restart.
