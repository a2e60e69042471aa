# T631: a log that is renamed and compressed under a name that is no known rotation is read again
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `an_archive_without_a_rotated_name_is_read_after_its_known_content`; expected failure: `an_archive_named_as_a_rotation_of_another_log_is_read_after_its_known_content`
- Rerun: `renamed_archive` failed for the tester and passes now; `dated_log_compressed:kill` and `address_named_logs:address-1000` pass
- Cost: such an archive is compared with every checkpoint of its directory, in one more decompression
- Remaining: a log that is compressed under the name of another log's rotation, such as `old-20270109.log.gz` for `app.log`, is read again if `path` matches that other log. Its lines without a zone count twice if the zone has changed since the first reading

With `path = "*.log"`, an application renamed `app.log` to `app-1.log` and compressed it. The node read the whole archive again, so after a change of zone
each earlier line without a zone counted twice. This was a regression of T593's fix, and was in no release.

That fix made `app-1.log.gz` a log of its own, and its content was compared only with checkpoints of related names. An archive whose name is no rotation is now
compared with all checkpoints of its directory. These include the ones whose file the same scan did not find, which covers a rotation while the node is down.
That case still logs "cannot find a rotated file".

The archive starts at a committed offset, not at the end of the deleted file, whose reader could not resume in it after a restart. So both readers may read the
lines that were unread at the compression, in the same zone.

An archive that is named as a rotation of another log is still compared only with the checkpoints of related names. The unit test shows that it is read again.
That case was not run on real processes, and no fix was attempted.
