# T53: a stalled node or a symbolic link misses a rotated file
- Class: L
- State: fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `rotations_between_two_polls_lose_no_file`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `symlink_rotation` failed before and passes now. `stalled_rotation` passes now; it was not run before the fix
- Cost: none known

Rotations were searched for only after a restart or a truncation, and only beside the configured name. The follower now also
searches when an open file loses its name, and when a new log appears, for every rotation that is newer than its last scan.
Checkpoints store the path with and without symbolic links ([T150](T150-retargeted-link.md)).
