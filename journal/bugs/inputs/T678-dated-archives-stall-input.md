# T678: after `copytruncate` with `dateext`, every old archive is decompressed before a new line is read
- Class: P
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `a_checkpoint_that_no_new_rotation_has_is_not_sought_in_every_old_archive`; `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `an_archive_of_known_lines_is_decompressed_once`
- Cost: each new archive is decompressed once, on a thread of its own

A file now looks up its checkpoints by its first lines, and no checkpoint is sought in archives ([file-input.md](../../design/file-input.md)).

## Before 0.3

A checkpoint was sought in the order of names, which puts the oldest date first. The newest modification time now comes first.

Old archives are still tried last. Skipping them would trade this delay for a loss after a step of the clock.
