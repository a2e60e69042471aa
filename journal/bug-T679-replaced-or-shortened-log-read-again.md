# T679: a log is read again after a replacement, the loss of its end, or a change of `path`
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_that_is_replaced_with_a_longer_copy_is_not_read_again`, `after_a_power_loss_only_the_last_minutes_of_a_log_are_read_again`, `a_new_pattern_continues_in_the_files_that_another_has_read`; expected failure: `a_log_that_has_lost_its_last_line_is_not_read_again`
- Rerun: `replaced_log_reread`: `replaced_while_running` and `wider_path` pass now. `unsynced_tail_lost` still fails, as it removes a line 7 s after the log was first read. `lost_log_tail`, which waits 125 s first, failed on 0.2.2 and passes now
- Cost: a file that replaces an open log is compared with it, up to the first block that differs. The offsets file has a new optional field, `written_back`, which earlier releases ignore
- Remaining: if a log loses its end, the lines that the node read in its last 2 minutes are read again, or all lines if older ones are lost too. An input that returns to an earlier `path` resumes at that path's old offsets. Such lines count twice if they have no zone and the zone has changed
- Upgrade: an input with a new `path` continues in the files that any input of the node has read

Reading a log again matters only for lines without a zone, after a change of zone. The fix of [T677](bug-T677-cut-line-of-replaced-file.md) covers a replacement with a copy.

A checkpoint now also has a position that was reached 1 to 2 minutes earlier, by when Linux has written it back. An input without an offsets file also loads those of the other patterns.
The first scan starts a file that no checkpoint resumes at the last of these positions that has its inode, creation time and signature.

Lines written after the boot follow the shortened log directly. Finding the exact end of the old ones would need a signature for every recent line. Resuming at the file's present length would lose the new lines.
