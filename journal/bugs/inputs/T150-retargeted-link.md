# T150: a symbolic link that moves twice loses the middle file
- Class: L
- State: fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/`: `a_symbolic_link_that_moves_twice_between_polls_loses_no_file`
- Rerun: `retargeted_link` failed for the tester and passes now. `symlink_rotation` and `stalled_rotation` still pass
- Cost: one optional field in the file of offsets

The fix of T53 stored only the target of a link. `rotatelogs -L` and `cronolog --symlink` name their files after the link, so a
file that the link both reached and left while the node was down was not read. A checkpoint now has both names, and the
rotations of both are searched.
