# T316: `auth.log*` with `copytruncate` gives false missing-file warnings
- Class: P
- State: fixed
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_copy_is_not_read_again_at_any_step_of_copytruncate`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `copytruncate_warning` failed before and passes now
- Cost: none known

In six rotations, 0.2.0 counted 6 under `rotated_file_missing`, or 2 with `compress`, and lost no line. The fix of T212 left 1.

When logrotate deletes the oldest rotation, the pattern stops matching an open file, which starts a search for rotations. If that ran before the reader had seen the
truncation, it read the new copy from its start, and the truncated file's checkpoint then found no free file to resume in.

The search now defers every rotation of a log whose truncation has not been read yet.
