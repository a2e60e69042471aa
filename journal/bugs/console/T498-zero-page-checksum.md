# T498: a restored backup has no page checksums, and a zeroed last sector passes its check
- Class: W, H
- State: limit
- Found by: a tester, a model
- Test: `crates/hmesh-alerts/src/tests/unchecked_pages.rs`: `the_first_start_adds_checksums_to_a_restored_backup`, `a_changed_value_without_a_checksum_in_a_backup_is_detected`; of the limit: `a_changed_flag_in_a_backup_keeps_no_alert_from_the_outputs`
- Rerun: `zero_page_checksum` failed before and passes now
- Cost: the first start after a restore, or after a checkpoint by the `sqlite3` shell, runs `integrity_check` and rebuilds the search index: 9.7 s instead of 1.1 s with 100,000 alerts, in a development build on a shared machine. A console has five more indexes, which earlier releases maintain too, so a commit also updates those of its last sequence and its coverage
- Remaining: damage to a backup from 0.2.2 or earlier, before its first start, in a value that has neither a checksum nor a second copy: the last sequence, the coverage, an annotation's time or an output's progress
- Upgrade: take a new backup after the upgrade

A checksum of zero means "unchecked", so that the `sqlite3` shell can write a valid file. Nothing added checksums after a restore, so one flipped bit in an index listed an alert twice.
A zeroed last sector also has a checksum of zero. In FTS5's settings it stopped the start with an error that was not taken for damage.

A start that finds such pages now compares every index with its table, rebuilds the search index and the facet counts from the incidents, and then writes the checksums in place.
A mismatch starts the usual repair, as does the FTS5 error. On a full disk the store opens unchanged, and the next start tries again. A sector that is zeroed under a running server gets this check at the next start.

The shell writes the backup, without page checksums. So a console keeps a second copy, in an index, of the values that had none: `is_forwarded`, the last sequence, the coverage, an annotation's time
and the quarantine's entries.

## Limit

An older backup lacks those indexes. In one history a bit of such a value has flipped, and in the other the store really had the new value. The files are equal, so no reader can tell them apart.
`is_forwarded` used to depend on the order of arrival. It now depends only on the mutes, so the first start after a restore derives it again, and the alert is sent.
