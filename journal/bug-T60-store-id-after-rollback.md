# T60: a restored disk reuses sequence numbers under one store_id
- Class: L
- State: partly fixed
- Found by: the storage and console testers, both models
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_restart_keeps_the_store_id_and_an_old_copy_of_the_directory_does_not`, `a_rollback_of_the_file_system_changes_the_store_id_and_reuses_no_incident_id`, `a_rollback_under_a_running_store_assigns_no_sequence_again`, `a_forward_step_of_the_clock_changes_the_store_id`; `crates/hmesh-console/src/client.rs`: `a_cursor_notices_a_rollback_under_the_same_store_id`; expected to fail: `crates/hmesh-alerts/src/tests/damage.rs`: `a_rollback_that_keeps_the_inodes_reuses_no_sequence`
- Rerun: `follower_after_disk_rollback` and `:console` failed before and pass now
- Cost: a reboot, a moved data directory or a forward step of the clock by a second changes `store_id`, so followers read all alerts again
- Remaining: a snapshot with the machine's memory keeps the `store_id` until the clock is stepped, and for good if it is only slewed. So does a rollback of a mounted file system under a stopped server that has no `RUNTIME_DIRECTORY`, which the packaged unit sets. `hmesh alerts --follow` notices both, but other followers can miss alerts
- Upgrade: `store_id` also changes at a reboot and at a step of the clock; clients that follow api.md need no change

A copy of the whole directory is consistent in itself, so nothing in its content can reveal it. `alerts.sqlite.sequence` now also records
its own device, inode and creation time, the boot id, and Linux's sequence number of the disk's attachment. Each commit writes a new file,
so an old record cannot be copied over it either. A mismatch changes `store_id`. The boot id and the disk's number have no automated test.

Three more signs cover rollbacks that keep all of those:

- A second record is in systemd's `RUNTIME_DIRECTORY`, which is in memory, so a rollback of the file system leaves it. A default in `/dev/shm` was rejected: any user can write there, and nothing would delete the files.
- A commit fails, and the store is rebuilt, if the file has fewer sequences than the process has assigned.
- A forward step of the wall clock changes `store_id`. A machine that is resumed with its memory has such a step when its clock is set, and followers then read everything again.

The rest has no fix. A server that is resumed from a snapshot with its clocks has the state and the inputs of one that was never stopped, and a stopped server's rolled-back disk equals one that was only restarted.
The second of each pair must keep `store_id` (T21), and the first must change it.

After any failed request, `hmesh alerts --follow` also checks that its last alert still has its sequence.

Rejected: a new `store_id` at every start would be complete, but existing tests and T21's check require a restart to keep it. A jump in the
sequence at each start would rest on the wall clock. Asking the peers fails because a console writes no log whose loss they could see.

`data_directories_of_format_version_2_open_without_loss` copies a directory, so it now requires a different `store_id`.
