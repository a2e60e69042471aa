# K17: rotation while a node is down loses lines
- Class: L
- State: fixed
- Found by: a tester of release 0.1, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_restart_reads_every_rotation_since_the_first_start_and_no_older_one`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `file_rotation` passes on release 0.2 and now
- Cost: none known

Release 0.2 had already fixed this. Release 0.1 searched only uncompressed files, and saved its first offset after 10 s. The
follower reads compressed rotations, saves an offset when it opens a file, and skips holes.
