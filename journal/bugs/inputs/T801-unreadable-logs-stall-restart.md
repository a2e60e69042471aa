# T801: unreadable logs stall their input at a restart
- Class: P
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_log_that_was_rotated_while_it_could_not_be_opened_is_read`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `many_unreadable_logs` failed for the tester and passes now
- Cost: none known

A regression of the first fix of [T675](T675-log-rotated-while-unreadable.md), which no release had. A restart tried each unreadable log's checkpoint on every file of its directory, which took 36 s for 3,000 logs.

These logs now have waiting checkpoints, whose content is never searched for.
