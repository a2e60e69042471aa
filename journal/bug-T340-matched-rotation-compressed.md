# T340: a rotation that the pattern matched is read again after its compression
- Class: W
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_rotation_that_the_pattern_matched_is_resumed_after_its_compression`
- Rerun: `compressed_rotation_reread` failed for the tester and passes now. `rotation_fuzz:zone-3` showed one double count with an exact path, which was not examined
- Cost: none known

With `path = "a.log*"`, a checkpoint could have the name `a.log.1`. Nothing related it to `a.log.2.gz`, which was read from its start. After a change of zone its lines counted twice.

A checkpoint that finds no file is now also tried in the rotations of the log whose rotation its name is, unless they are older than the checkpoint.
