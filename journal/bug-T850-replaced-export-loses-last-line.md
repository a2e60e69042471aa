# T850: a file without a last newline that replaces a shorter copy can lose its last line
- Class: L
- State: open
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: expected failure: `the_unterminated_last_line_of_a_longer_copy_is_read_if_other_content_replaces_it`
- Rerun: none; `replaced_export_last_line` failed for the tester
- Cost: none known
- Remaining: such a last line, unless it is JSON, waits for the next line or for an hour. It is lost if other content replaces the file and the node restarts within 5 minutes
- Upgrade: 0.2.2 counted that line after 2 s. End each such file with a newline

New in 0.2.3: a regression of the fix of [T802](bug-T802-cut-line-loses-its-rest.md). `hand_over_to_copy` gives the copy the old `first_length`, so `check_final_line_delay` sees a writer.

No fix was tried, for lack of time. An untested idea: keep the copy's own `first_length` if the old file ended without a newline and the copy's next byte is a newline.
