# T291: a log directory that appears after the start loses the rotations since the stop
- Class: L
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/`: `a_checkpoint_waits_for_a_directory_that_appears_after_the_start`
- Rerun: `late_log_mount` failed for the tester and passes now
- Cost: the offsets file keeps the checkpoint of a log that is gone for 7 days, with the new field `missing_since_ms`. `rotated_file_missing` still counts it once

A checkpoint was discarded after one failed search, and with it the time from which rotations are unread.

It is now kept while its log cannot be opened, also through restarts, and is searched for again once it can. A rotation that cannot be opened is
tried again at each poll.
