# K42: a blocked standard error freezes the node
- Class: H
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `tests/system/node/process.rs`: `a_blocked_standard_error_delays_neither_ingest_nor_the_exit`
- Rerun: `process:blocked_stderr` passes
- Cost: none known

The event loop wrote log lines itself. In 0.2 a thread writes them, and those that do not fit its queue are dropped and counted.
