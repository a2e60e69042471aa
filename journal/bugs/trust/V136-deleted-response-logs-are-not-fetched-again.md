# V136: after `duration` is lowered and restored, one process serves a partial list of blocks
- Class: L
- State: fixed
- Found by: an independent test on real processes, during the work on 0.3.4
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_process_fetches_the_logs_again_that_it_has_deleted_under_a_shorter_duration`
- Cost: after a change of the pack or the revocations, a process that has deleted a response log subscribes again, and answers 503 for blocks until a peer has answered

With 8,000 automatic blocks, a pack lowered `duration` to 1 s, and the next restored 4 h after 3 or 4 s. In 2 of 12 rounds, one process stayed short until the run ended: a vessel had 4,866 blocks for 101 s, and a console 7,277 for 64 s.
It was probably a regression. The early deletion is new in 0.3.4, and 0.3.3 passed 8 of 8 rounds.

From 5,000 entries of one origin, a response log is deleted within 1 s of its end under the pack in use. A peer that had not yet applied that pack kept the log, and its subscription counted it as delivered.

A deletion is a result of the pack of its time. So a process that has deleted a log now sends its coverage again when the pack or the revocations change.
