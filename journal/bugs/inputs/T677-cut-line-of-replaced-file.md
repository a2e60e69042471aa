# T677: a half-written last line of a copied log counts again in the next copy
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/delimiters.rs`: `a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `mirrored_logs` failed for the tester and passes now
- Cost: see [T802](T802-cut-line-loses-its-rest.md)

Each copy from rsync is a new file, which was read from its start. The cut line and the whole one have different identities.

A file that replaces an open log now starts at that log's offset, if all bytes before it are equal. If it has the unterminated last line too, only its reader takes that line.
The old file stays open, because a writer may still have it, as after `sed -i`.
