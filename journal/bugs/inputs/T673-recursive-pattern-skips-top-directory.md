# T673: `DIR/**/*.log` misses the logs of DIR that are created and compressed during an outage
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `a_log_that_is_created_and_compressed_between_two_polls_is_read_once`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `unsearched_dated_logs:kill` and `:pause` failed for the tester and pass now
- Cost: none known

The search for missing logs expanded `DIR/**`, which yields only the subdirectories. It now adds DIR.
