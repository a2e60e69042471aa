# T337: a log that is created and rotated while the node is behind is lost
- Class: L
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `rotation_of_missing_log` and its variant `full_disk` failed for the tester and pass now
- Cost: with `nocreate`, a compressor that gives a finished rotation a new modification time has it read again

A log that reappeared got only the rotations since the previous scan, and that time advanced while the log was absent.

Each log now has its own time, which advances only when one of its rotations has been read to its end. [T293](T293-log-without-checkpoint.md)'s fix has
since removed the wait for the log's reappearance.
