# T60: a restored disk reuses sequence numbers under one store_id
- Class: L
- State: fixed
- Found by: the storage and console testers, both models
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_rollback_that_keeps_the_inodes_refuses_the_cursors_that_it_has_lost`, `a_restart_keeps_the_store_id_and_an_old_copy_of_the_directory_does_not`; `crates/hmesh-alerts/src/tests/cursors.rs`; `crates/hmesh-console/src/client.rs`: `a_cursor_notices_a_rollback_under_the_same_store_id`
- Rerun: `follower_after_disk_rollback` and `:console` failed before and pass now
- Cost: a row of about 20 bytes for each alert. `store_id` still changes at a reboot or a step of the clock, for clients that use `after`
- Remaining: a client that uses `after` instead of `cursor` can miss alerts after a rollback that leaves no sign
- Upgrade: follow `/v1/alerts` with `cursor`, and read again from the start after status 410

A copy of the whole directory is consistent in itself, so nothing in its content can reveal it. `alerts.sqlite.sequence` now also records
its own device, inode and creation time, the boot id, and Linux's sequence number of the disk's attachment. Each commit writes a new file,
so an old record cannot be copied over it either. A mismatch changes `store_id`. The boot id and the disk's number have no automated test.

Three more signs cover rollbacks that keep all of those:

- A second record is in systemd's `RUNTIME_DIRECTORY`, which is in memory, so a rollback of the file system leaves it. A default in `/dev/shm` was rejected: any user can write there, and nothing would delete the files.
- A commit fails, and the store is rebuilt, if the file has fewer sequences than the process has assigned.
- A forward step of the wall clock changes `store_id`. A machine that is resumed with its memory has such a step when its clock is set, and followers then read everything again.

No server can notice the remaining rollbacks by itself: one that is resumed from a snapshot with its clocks equals one that was never stopped. But the client has seen
the lost history. Since 0.3 each reply has a `cursor` with a running hash of all alerts up to it, and a store whose hash differs answers 410. See [console-state.md](../../design/console-state.md).

Rejected for `after`: a new `store_id` at every start, because a restart must keep it (T21). A jump in the sequence at each start would rest on the wall clock.
