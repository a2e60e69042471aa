# T511: a stop while the file input is blocked loses the rotations of a new log
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: not reproduced with real processes
- Cost: none known

The modification time of the offsets file dates the unread rotations of logs without a checkpoint. A stop saved the file without a scan, so a log that was
created and rotated while ingestion was blocked looked older than that. The file now gets the time of the last scan.
