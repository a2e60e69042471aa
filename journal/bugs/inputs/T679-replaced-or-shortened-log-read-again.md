# T679: a log is read again after a replacement, the loss of its end, or a change of `path`
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_log_that_has_lost_its_last_line_is_not_read_again`; `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_line_that_is_read_again_keeps_its_zone_and_a_new_line_gets_the_new_one`; `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_new_pattern_continues_in_the_files_that_another_has_read`
- Cost: if a log loses its end and the zone changes at the same time, the new lines that replace the lost bytes get the former zone

A line that is read again gets the settings of its first reading, and so is the same event ([file-input.md](../../design/file-input.md)).

## Before 0.3

Reading a log again matters only for lines without a zone, after a change of zone. The fix of [T677](T677-cut-line-of-replaced-file.md) covers a replacement with a copy.

A checkpoint now also has a position that was reached 1 to 2 minutes earlier, by when Linux has written it back. An input without an offsets file also loads those of the other patterns.
The first scan starts a file that no checkpoint resumes at the last of these positions that has its inode, creation time and signature.

Lines written after the boot follow the shortened log directly. Finding the exact end of the old ones would need a signature for every recent line. Resuming at the file's present length would lose the new lines.
