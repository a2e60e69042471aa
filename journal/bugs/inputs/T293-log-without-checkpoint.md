# T293: a log that did not exist at the stop loses its rotations
- Class: L
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_rotation_is_read_although_its_directory_was_unmounted_for_a_whole_run`; `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_log_directory_that_moves_to_another_disk_is_not_read_again`
- Cost: see [file-input.md](../../design/file-input.md)

Every rotation since the input's first start is a candidate at each poll, and that time never advances ([file-input.md](../../design/file-input.md)). A moved directory is recognised by its content.

## Before 0.3

The time of the last scan came from the checkpoints, and there were none. The offsets file is now written even if it is empty, and its modification
time stands in. That time also applies to a log that first appears long after the start.

Rotations were found only from their log's name. Each scan now also derives the names of missing logs from the rotations in the pattern's new or changed
directories. It reads those that changed since the previous scan, or, in a new directory, since the stop. A dated log such as `app-20270108.log` looks like a
rotation of `app.log`. It is not read again once it is compressed, because its content is known ([T440](T440-unopened-empty-log.md)).

In the remaining case the run without the directory advances the saved time.

Failed attempt: a scan time for each directory, keyed by its inode and creation time, since a mount point has the path of the mounted directory. A directory
without one got the time of the input's first scan. It was built in the follower and tested in process, without a stored format. It read the unmounted directory's rotation.
But after a log directory was moved to another disk with its modification times, it read all 6 of 6 finished rotations again, where the present code reads none.
Lines without a time would then count twice, back to the input's first start, so it was not kept. Telling the two cases apart needs the signature of every rotation that was ever read.
