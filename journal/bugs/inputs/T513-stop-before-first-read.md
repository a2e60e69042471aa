# T513: a stop between a scan and a read loses the first lines of a compressed log
- Class: L
- State: fixed
- Found by: a developer's run of `rotation_fuzz`, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `rotation_fuzz:zone-2` passed its next run, but it had failed only one of three
- Cost: such a compressed rotation is opened for one more poll

One of three runs of `rotation_fuzz:zone-2` lost one line of a log with `nocreate` and `compress`. The likely cause was found by reading and shown by the tests, and is also in 0.2.1.
The compressed copy of an open file starts at that file's end, since the file's own reader will get there. After a stop, that reader resumes in the copy
by its signature, but offset 0 has none. The copy now waits until the reader has left offset 0.

The simulation then showed a related loss: an unread `a.1.log` that the pattern matched became `a.2.log.gz` while the node was down. Such a checkpoint now starts a search for the rotations of `a.log`.
