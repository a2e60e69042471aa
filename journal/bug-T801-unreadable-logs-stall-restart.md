# T801: unreadable logs stall their input at a restart
- Class: P
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_restart_searches_for_no_log_that_was_never_readable`
- Rerun: `many_unreadable_logs` failed for the tester and passes now
- Cost: none known

A regression of the first fix of [T675](bug-T675-log-rotated-while-unreadable.md), which no release had. A restart tried each unreadable log's checkpoint on every file of its directory, which took 36 s for 3,000 logs.

These logs now have waiting checkpoints, whose content is never searched for.
