# T670: an old `auth.log.2` hides every later `auth.log.2.gz`
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/`: `an_old_uncompressed_rotation_hides_no_archive_of_its_name`
- Rerun: `stale_uncompressed_rotation:kill` and `:pause` failed for the tester and pass now
- Cost: a search decompresses 64 KiB of each archive that has an uncompressed namesake

An archive was taken for an unfinished compression whenever its name existed without the suffix. logrotate leaves such files for good once `compress` is enabled, so rotations during an outage were lost.

The archive is now skipped only if its first 64 KiB are those of the other file, or cannot be read.
