# T152: a rotation that is compressed at once is read again
- Class: W
- State: fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/`: `the_compressed_copy_of_an_open_file_is_not_read_again`
- Rerun: `compressed_rotation_reread` failed for the tester and passes now. `stalled_rotation` still passes
- Cost: a new rotation is decompressed once or twice for each open rotation of its log; not measured

The fix of T53 searches for rotations when an open file loses its name. A compressed copy of that file has a new inode, so it was
read from its start, and its lines counted twice if `time_zone` had changed. A rotation is now compared with the open files of
its log, at their ends and at their offsets, and is read only after the common content.
