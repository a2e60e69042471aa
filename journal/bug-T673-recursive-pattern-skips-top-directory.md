# T673: `DIR/**/*.log` misses the logs of DIR that are created and compressed during an outage
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_recursive_pattern_finds_the_archives_of_its_top_directory`
- Rerun: `unsearched_dated_logs:kill` and `:pause` failed for the tester and pass now
- Cost: none known

The search for missing logs expanded `DIR/**`, which yields only the subdirectories. It now adds DIR.
