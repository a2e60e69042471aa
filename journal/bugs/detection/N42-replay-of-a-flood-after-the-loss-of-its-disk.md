# N42: a replay alerts after the flooded node has lost its disk
- Class: W
- State: a limit
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_node_that_has_lost_its_withheld_events_is_taken_to_have_had_every_event_of_their_time`, `a_vessel_of_release_0_2_is_taken_to_have_every_event_of_the_time_of_its_flood`
- Rerun: none; it has no check
- Cost: one stored record for each flood log
- Remaining: an episode by node is missed if all events of its other source are dated before the end of that flood and are evaluated after the loss. A replay can still alert if the restored copy lacks under 10 s of the flood, or if no peer returns the flood's entries

Withheld events exist on one disk. After its loss, these two histories leave the same data in the fleet: the node had the replayed events, and it did not. The second is an episode.
For a named host inside one site, release 0.2.3 assumed the first, and so missed the second. Keeping the withheld log on other disks was [rejected for its packets](../../design/flood-backups.md).

A vessel on release 0.2 leaves the same two histories, because it ignores the request for copies. Its health report names its release.

## The safe answer

The node, or that vessel's mirror, answers as for a [deleted flood](../../design/asking-for-copies.md): it may have had every event up to the flood's end. No alert is raised, as the first promise demands.
An alert with the mark `single_source` was the alternative. It would be false for every replay, which is what a shipper does after its collector has lost a disk.

The node knows of the loss because its peers have returned flood entries that it did not write to this disk, and the newest of them is in no withheld log.
The first version took a power loss for that, since a peer can get an entry before its origin syncs it. It missed an episode in default seed 129. The end of a known log now counts only if it spans over 10 s.
