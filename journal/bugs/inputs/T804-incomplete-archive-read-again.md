# T804: an archive that is found while it is being written is read from its start
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `an_archive_whose_writer_pauses_for_over_10_s_repeats_no_line_of_its_log`; `crates/hmesh-ingest/src/input/file/tests/histories.rs`: `no_history_loses_doubles_or_cuts_a_line`
- Cost: see [file-input.md](../../design/file-input.md)

An incomplete archive resumes at the greatest checkpoint that it has, and the known lines after that keep their zone ([file-input.md](../../design/file-input.md)).

## Before 0.3

A checkpoint beyond the end of an incomplete archive was taken for one of other content, so reading started at offset 0. The fixes of T671 and T672 made more such archives be found and read to their ends.

An archive whose comparison fails now stays pending until it has not grown for 10 s. A damaged archive looks like a stalled one, so a longer wait would delay its lines and only move the limit.
A pending file that was empty when it was opened is now also recognised as compressed before the comparison.
