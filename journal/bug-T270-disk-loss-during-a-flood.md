# T270: a disk that is lost during a flood takes acknowledged events that an episode needs
- Class: L
- State: partly fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/flood_backup.rs`: `the_end_of_a_running_flood_survives_the_loss_of_its_disk`, `a_flood_survives_its_node_and_any_second_one_and_a_restart_of_the_rest`, `a_new_backup_of_an_emptied_node_does_not_replace_its_former_one`, `a_holder_that_loses_its_disk_or_dies_is_given_the_backup_or_replaced`, `a_backup_is_small_and_unpublished_while_its_origin_runs`, `a_backup_that_is_published_in_a_network_partition_can_be_continued`, `a_holder_publishes_only_what_the_sender_has_signed_as_its_flood_log`, `a_holder_limits_the_backups_of_one_sender_and_deletes_them_after_their_publication`, `the_backup_of_a_revoked_node_is_not_published`. Expected to fail: `a_flood_above_the_backup_limit_survives_the_loss_of_its_disk`
- Rerun: `flood_disk_loss` failed on 0.2.1 and passes now. So does the case `origin_never_returns` of `flood_mixed_versions`, in which the origin never returns and the deciding site runs mostly 0.2.1. `unthinned_flood`, `vessel_scanner` and `flood_durability` passed before the fix of T572, and were not rerun
- Cost: two new messages inside a site, and state values named `flood-backup-N`. A flooded node keeps links to two members, and sends each one message every 2 s, which they sync. A node that fails or is cut off for 10 s in a flood has a few more sets published.
- Remaining: a backup covers 2 MiB of one node's unreleased entries, such as 7,000 with keys of 250 bytes. The rest, from the entities with the largest sets, is lost with the disk as before, so an episode of the next window that needs it is missed
- Upgrade: nodes of 0.2.0 and 0.2.1 skip the messages and count them as `message_unknown`, so a flood has this protection once its site is upgraded

The newest sufficient set of a flood is released when its slice ends, when the flood pauses, and every 10 minutes. P4 needs it on
other disks after 5 s. The flood's first events are published, so the episode of its own window was not affected.

Every 2 s, the origin now appends the new members of its unreleased sets to a *backup*: a flood log that it signs but does not hold.
Two members store that outside their logs, so nothing crosses the tree or the uplink. The origin ends a backup 4 s after a release, or after
it has started a shorter one. A member that gets no update for 10 s adds the backup to its logs. From there it spreads like any flood log, also to
earlier releases, and the origin need not return.

A backup has only observations that its origin has acknowledged and may release at any time. So publishing one needlessly inflates nothing.
A member stores at most 16 MiB of one sender, on disk and in memory, and deletes a backup 3 minutes after its publication.

An earlier attempt released the set every 4 s. It passed the test, but undid thinning, which P9 needs: a scanner at one event a second had
3,600 of 3,600 events published, and one under the built-in pack 35,959 of 36,000.

Releasing everything once the sets exceeded 2 MiB was tried too, and stopped thinning ([T572](bug-T572-backup-limit-undoes-thinning.md)).

A limit of 6 MiB was tried in the protocol harness. It saved all 10 episodes of the expected-failure test, but only 16 of 20 with twice the keys, although their 5.1 MB were within the limit; the cause was not found. With its obsolete
entries, that backup grew to 9.7 MB. A new holder must get it in one message of at most 8 MiB, and all of it crosses the uplink whenever a holder publishes it. A holder also stored 21 MB of one sender, which failed
`a_holder_limits_the_backups_of_one_sender_and_deletes_them_after_their_publication`. A backup in several messages was not tried.
