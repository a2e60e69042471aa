# T677: a half-written last line of a copied log counts again in the next copy
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_cut_line_of_a_replaced_file_gives_its_evidence_once`; expected failure: `a_line_of_a_replaced_file_that_a_buffer_cut_gives_its_evidence_once`
- Rerun: `mirrored_logs` failed for the tester and passes now
- Cost: none known
- Remaining: a cut line counts twice if the next copy arrives before it has counted, as when the cut is at a multiple of 4,096 bytes

Each copy from rsync is a new file, which was read from its start. The cut line and the whole one have different identities.

A file that replaces an open log now starts at that log's offset, if all bytes before it are equal. The old file is still read to its end, because a writer may still have it open, as after `sed -i`.
