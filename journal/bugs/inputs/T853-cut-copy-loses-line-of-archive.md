# T853: the line in which a log's last copy ends is not read from its compressed rotation
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/delimiters.rs`: `the_line_in_which_the_last_copy_ends_is_read_from_the_compressed_rotation`
- Cost: see [file-input.md](../../design/file-input.md)

A checkpoint is now always at the end of a line that was ingested.

## Before 0.3

0.2.2 lost the line only if its first part gave no evidence. The fixes of [T802](T802-cut-line-loses-its-rest.md) and [T49](T49-partial-lines.md) widened this in 0.2.3.
`resume_after_known_content` starts the archive at the deleted copy's `read_end_offset`, which is inside the line, so `read_block` skips the rest of that line.

No fix was tried, for lack of time. An untested idea: round `read_end_offset` down to the last newline, but not below `checkpoint.offset`, and set the copy's `is_final_line_tried`.
