# T850: a file without a last newline that replaces a shorter copy can lose its last line
- Class: L
- State: limit
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/delimiters.rs`: `the_unterminated_last_line_of_a_closed_file_is_counted_as_a_drop`
- Cost: as for [T49](T49-partial-lines.md)
- Remaining: the last line of a file counts only with its newline; `partial_line` counts one that never gets it
- Upgrade: end each such file with a newline

In one history, an export ends with a whole line and no newline. In the other, rsync has copied a log in the middle of a longer line. The node sees the same file in both, so it counts that line in neither, and reports it.

## Before 0.3

New in 0.2.3: a regression of the fix of [T802](T802-cut-line-loses-its-rest.md). `hand_over_to_copy` gives the copy the old `first_length`, so `check_final_line_delay` sees a writer.

No fix was tried, for lack of time. An untested idea: keep the copy's own `first_length` if the old file ended without a newline and the copy's next byte is a newline.
