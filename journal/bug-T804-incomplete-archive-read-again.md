# T804: an archive that is found while it is being written is read from its start
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `an_archive_that_is_being_written_repeats_no_line_of_its_log`; expected failure: `an_archive_whose_writer_pauses_for_over_10_s_repeats_no_line_of_its_log`
- Rerun: `incomplete_archive_reread` failed for the tester and passes now
- Cost: the unread lines of an incomplete or damaged archive wait until it has not grown for 10 s
- Remaining: the known lines of an archive are read again if its writer pauses for over 10 s, or if it is incomplete in a scan that finds a log truncated or gone. They count twice if they have no zone and the zone has changed

A checkpoint beyond the end of an incomplete archive was taken for one of other content, so reading started at offset 0. The fixes of T671 and T672 made more such archives be found and read to their ends.

An archive whose comparison fails now stays pending until it has not grown for 10 s. A damaged archive looks like a stalled one, so a longer wait would delay its lines and only move the limit.
A pending file that was empty when it was opened is now also recognised as compressed before the comparison.
