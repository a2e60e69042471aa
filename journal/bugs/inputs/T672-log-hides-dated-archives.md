# T672: an `auth.log` hides the dated logs that are created and compressed during an outage
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `an_idle_log_hides_no_archive_of_a_log_that_appends_a_date_to_its_name`; `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `a_log_that_is_created_and_compressed_between_two_polls_is_read_once`
- Cost: one `stat` a second for each archive: 1% of a core for 3,650, in a test build

No event starts a search any more. Each archive with a matching name is a candidate, on a thread that blocks no other file ([file-input.md](../../design/file-input.md)).

## Before 0.3

`auth-DATE.log.gz` was left to the search for the rotations of `auth.log`. That never ran if `auth.log` was a hard link that had been opened under its dated name, or an idle log. Such an archive is now also a missing log of its own.

Doing so for `auth.log-DATE.gz` too passed the tests, and was undone. With an ordinary pattern such as `auth.log*`, each scan in the 2 s after a change of the directory then took 22 ms for 365 archives, 118 ms for 1,000 and 786 ms for 3,650, in a test build. That is for each log, and blocks the input.
