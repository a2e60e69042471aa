# T512: a rotation that is compressed or renamed during a scan is lost
- Class: L
- State: fixed
- Found by: a developer's run of `rotation_fuzz`, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `archives_that_are_renamed_while_one_is_read_are_not_delayed`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `rotation_fuzz:zone-3` passed its next run, but it had failed only one of two
- Cost: a scan that searches for rotations lists the directory at least twice

One of two runs of `rotation_fuzz:zone-3` lost the last 16 lines before a `copytruncate` with `compress`. The likely cause was found by reading and shown by the test, and is also in 0.2.1: a scan
lists a directory once. If logrotate then deletes `a.log.1`, the listing has no usable name for its content, the checkpoint is given up, and nothing searches again.

A search is now repeated, up to five times, until a second listing equals the first.
