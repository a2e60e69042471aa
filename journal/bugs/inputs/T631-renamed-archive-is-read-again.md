# T631: a log that is renamed and compressed under a name that is no known rotation is read again
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_restart_resumes_in_a_file_that_was_rotated_meanwhile`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `renamed_archive` failed for the tester and passes now; `dated_log_compressed:kill` and `address_named_logs:address-1000` pass. `archive_of_other_log` counted 20 events for 15 lines on 0.2.2, and passes now
- Cost: such an archive is compared with every checkpoint of its directory, in one more decompression

With `path = "*.log"`, an application renamed `app.log` to `app-1.log` and compressed it. The node read the whole archive again, so after a change of zone
each earlier line without a zone counted twice. This was a regression of T593's fix, and was in no release.

That fix made `app-1.log.gz` a log of its own, and its content was compared only with checkpoints of related names. An archive whose name is no rotation is now
compared with all checkpoints of its directory. These include the ones whose file the same scan did not find, which covers a rotation while the node is down.
That case still logs "cannot find a rotated file".

The archive starts at a committed offset, not at the end of the deleted file, whose reader could not resume in it after a restart. So both readers may read the
lines that were unread at the compression, in the same zone.

0.2.2 still read an archive again that was named as a rotation of another log, such as `old-20270109.log.gz` for `app.log`. If no checkpoint of a related name matches,
it is now compared with those of the directory's files that have disappeared: open files that are deleted, and checkpoints that the same scan did not find.
