# T440, T441, T442, T443: an empty log that is named like a rotation stays unopened
- Class: L, W
- State: fixed
- Found by: the tester of the final input fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `rotations_between_two_polls_lose_no_file`; `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_deleted_log_is_read_while_its_writer_appends_to_it`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `unopened_log_rename`, `copytruncate_partial_gzip`, `empty_logs_slow_input` and `numbered_log_reread` failed for the tester and pass now
- Cost: a possible copy holds a descriptor. No format change

T212's fix took an empty `access_100234.log` beside `access.log` for the start of a copy, and left it unopened. So it had no descriptor (T440) and no
checkpoint (T443), and T414's fix searched its rotations at every poll (T442), which found unfinished `.gz` files (T441).

The cause was that two functions decided by name whether to open a file, each with its own test for copies. The invariant is now: names and modification
times decide only which files are opened, and content decides where reading starts. A file with the name of a rotation is opened like any log, and is
pending while it is empty or a prefix of an open file of that log. One function then starts it at the last known checkpoint in the same content, or at 0.
T414's searches are deleted. `NAME.gz` waits while it is no older than a nonempty `NAME`.

An earlier attempt opened empty files and closed them once they proved to be copies. A copy whose first bytes appeared between that test and the read was read again.

`logrotate_tests.rs` runs logrotate's steps on a simulated clock, with polls, pauses and restarts between any two, and requires each line exactly once.
CI runs 305 seeds. It also showed [T510](T510-finished-rotations-forgotten.md) and [T511](T511-stop-while-behind.md).
