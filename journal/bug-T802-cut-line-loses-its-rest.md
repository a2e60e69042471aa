# T802: a line that rsync copies in two parts loses the evidence of its second part
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_cut_line_of_a_longer_copy_waits_for_the_next_copy`; `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_line_that_is_cut_after_its_entities_and_sent_again_counts_once`; expected failure: `a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest`
- Rerun: `cut_line_loses_rest` failed for the tester and passes now
- Cost: the unterminated last line of a file that replaces a shorter copy waits for its newline, as in a file that has grown
- Remaining: if the first copy of a log ends inside a line that already gives evidence, and no next copy arrives within 2 s, the rest of that line is not read. sshd's lines that are cut in the client's address or port are not affected

A regression of the fix of [T677](bug-T677-cut-line-of-replaced-file.md). Each copy looked like a saved file, whose last line counts after 2 s. The next copy then skipped the rest of that line.

A longer copy now shows that the log has a writer, so its last line waits. A line of sshd that is cut in its client's description is rejected until it is whole ([T49](bug-T49-partial-lines.md)).

The first copy has the same bytes as a saved file without a last newline, whose last line must count. Reading the whole line after that, as 0.2.2 did, counts its first part twice. That is worse, so T677's fix stays.
