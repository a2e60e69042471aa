# T340: a rotation that the pattern matched is read again after its compression
- Class: W
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `compressed_rotation_reread` failed for the tester and passes now. `rotation_fuzz:zone-1` and `:zone-3` showed five double counts for the tester, and none in one run of each now. One of the five had an exact path, and its cause is unknown
- Cost: none known

With `path = "a.log*"`, a checkpoint could have the name `a.log.1`. Nothing related it to `a.log.2.gz`, which was read from its start. After a change of zone its lines counted twice.

A checkpoint that finds no file is now also tried in the rotations of the log whose rotation its name is, unless they are older than the checkpoint.
While the node runs, a compressed rotation is likewise compared with the open files that have the name of a rotation.
