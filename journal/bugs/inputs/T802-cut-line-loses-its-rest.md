# T802: a line that rsync copies in two parts loses the evidence of its second part
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/delimiters.rs`: `a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest`
- Cost: as for [T49](T49-partial-lines.md)

A line counts only with its newline, so the first part is never read alone.

## Before 0.3

A regression of the fix of [T677](T677-cut-line-of-replaced-file.md). Each copy looked like a saved file, whose last line counts after 2 s. The next copy then skipped the rest of that line.

A longer copy now shows that the log has a writer, so its last line waits. A line of sshd that is cut in its client's description is rejected until it is whole ([T49](T49-partial-lines.md)).

The first copy has the same bytes as a saved file without a last newline, whose last line must count. Reading the whole line after that, as 0.2.2 did, counts its first part twice. That is worse, so T677's fix stays.
