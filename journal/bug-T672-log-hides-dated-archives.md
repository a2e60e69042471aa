# T672: an `auth.log` hides the dated logs that are created and compressed during an outage
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_hard_link_to_a_dated_log_hides_no_archive`, `an_idle_log_hides_no_archive_of_a_dated_log`; expected failure: `an_idle_log_hides_no_archive_of_a_log_that_appends_a_date_to_its_name`
- Rerun: `unsearched_dated_logs:kill` and `:pause` failed for the tester and pass now
- Cost: after a change of a directory, the scans of 2 s inspect each such archive
- Remaining: if independent logs are named `auth.log` and `auth.log-DATE`, one of the latter is lost if it is created and compressed while the node is paused or blocked

`auth-DATE.log.gz` was left to the search for the rotations of `auth.log`. That never ran if `auth.log` was a hard link that had been opened under its dated name, or an idle log. Such an archive is now also a missing log of its own.

Doing so for `auth.log-DATE.gz` too passed the tests, and was undone. With an ordinary pattern such as `auth.log*`, each scan in the 2 s after a change of the directory then took 22 ms for 365 archives, 118 ms for 1,000 and 786 ms for 3,650, in a test build. That is for each log, and blocks the input.
