# T853: the line in which a log's last copy ends is not read from its compressed rotation
- Class: L
- State: open
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: expected failure: `the_line_in_which_the_last_copy_ends_is_read_from_the_compressed_rotation`
- Rerun: none; for the tester, `cut_copy_then_archive` lost the line for 4 of 4 cuts, and for 2 of 4 on 0.2.2
- Cost: none known
- Remaining: if rsync's last copy of a log ends inside a line and the rotation arrives compressed, that one line can be lost. If the copy has only a cut line, the log's archives wait 5 minutes

0.2.2 lost the line only if its first part gave no evidence. The fixes of [T802](bug-T802-cut-line-loses-its-rest.md) and [T49](bug-T49-partial-lines.md) widened this in 0.2.3.
`resume_after_known_content` starts the archive at the deleted copy's `read_end_offset`, which is inside the line, so `read_block` skips the rest of that line.

No fix was tried, for lack of time. An untested idea: round `read_end_offset` down to the last newline, but not below `checkpoint.offset`, and set the copy's `is_final_line_tried`.
