# T413: SIGTERM during a file read saves an offset before stored lines
- Class: W
- State: fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/`: `a_shutdown_lets_the_block_in_progress_finish_and_starts_no_other`
- Rerun: `stop_during_file_read` failed for the tester, also on 0.2.0, and passes now
- Cost: a stop can take 2 s longer. A block that needs more is abandoned and read again, as after a kill

The file input abandoned its block at the signal, although the observations were submitted and became durable. The next start read the block again,
and after a change of `time_zone` its lines counted twice.

A block in progress now gets 2 s to finish before the offsets are saved.
