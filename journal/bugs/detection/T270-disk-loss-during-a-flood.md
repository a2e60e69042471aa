# T270: a disk that is lost during a flood takes acknowledged events that an episode needs
- Class: L
- State: fixed
- Found by: the core tester, a model
- Upgrade: nodes of 0.2.0 and 0.2.1 skip the messages and count them as `message_unknown`, so a flood has this protection once its site is upgraded
- Test: `crates/hmesh-proto/src/tests/flood_backup.rs`: `a_flood_of_many_large_sets_survives_the_loss_of_its_disk` (8 MB), and the other tests of that file
- Rerun: `flood_durability`, `unthinned_flood` and `vessel_scanner:builtin` pass
- Cost: a member stores up to 64 MiB of one sender instead of 16, on disk and in memory

A flood now has many backups of up to 256 KiB, and the thinner withholds no more than they can cover. [Flood backups](../../design/flood-backups.md) compares that with following the whole withheld log.

## Up to release 0.2.3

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

Releasing everything once the sets exceeded 2 MiB was tried too, and stopped thinning ([T572](T572-backup-limit-undoes-thinning.md)).

A limit of 6 MiB was tried in the protocol harness. It saved all 10 episodes of the expected-failure test, but only 16 of 20 with twice the keys, although their 5.1 MB were within the limit; the cause was not found. With its obsolete
entries, that backup grew to 9.7 MB. A new holder must get it in one message of at most 8 MiB, and all of it crosses the uplink whenever a holder publishes it. A holder also stored 21 MB of one sender, which failed
`a_holder_limits_the_backups_of_one_sender_and_deletes_them_after_their_publication`. A backup in several messages was not tried.
