# T20: a read error drops chunks until the next restart
- Class: L
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/read_errors.rs`: `a_backlog_is_uploaded_after_a_read_error`, `a_shorter_copy_does_not_replace_an_unreadable_chunk`, `a_withheld_log_that_is_unreadable_at_a_pack_change_is_thinned_later`; `crates/hmesh-store/src/logs/tests.rs`: `an_unreadable_segment_loses_nothing_and_delays_no_other_expiry`, `a_log_that_grows_during_a_read_error_keeps_its_certificate`, `scrubbing_reports_chunks_that_cannot_be_read`
- Rerun: `read_error`, ported, failed before (0 of 300) and passes now
- Cost: while chunks are unreadable, score queries and feed scans wait for up to 30 s, the node ranks last after 5 s, and verdicts do not expire

`Storage::read_chunk` returned `None` for an I/O error too, and the chunk left `held` for good. Certificates had the same fault.

Both calls now return the error. About 40 readers would each need their own retry, so none has one. The chunk moves from `held` to a set of
unreadable positions (`log/read_retry.rs`). When a retry succeeds, it takes the path of a chunk that has just arrived, and is indexed,
forwarded and reported. A failed retry also asks the peers, at most four times a second, and their copy is accepted only if it is
signed and no shorter.

The same mistake elsewhere:

- One unreadable segment stopped the expiry of all later ones (a lead). Expiry now continues, and needs no read to delete a wholly expired segment.
- A read error in the scan after a flush left locations beyond the segment's length, which then passed for damage. One in the scan of a
  segment with a damaged footer left a partial table for expiry. Both are from reading, and have no test of their own.
- A log that grew while its certificate was unreadable lost the certificate with the older segment.
- The scrub skipped a bad sector silently. Its chunks now go to the retries.
- A withheld log that could not be read was closed as thinned.

The port of the check only raises the filler to 90,000 events, since 30,000 no longer cause a flush.
