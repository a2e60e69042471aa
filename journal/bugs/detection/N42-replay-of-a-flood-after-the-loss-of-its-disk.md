# N42: after the loss of a flooded node's disk, a replay alerts or a second source is missed
- Class: W
- State: fixed within a byte budget; beyond it, a limit
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `the_filters_of_a_lost_flood_tell_a_replay_from_a_second_source`, `a_replay_is_no_second_source_if_a_filter_in_the_middle_of_a_lost_flood_is_missing`, `a_node_that_has_lost_its_withheld_events_and_their_filters_is_taken_to_have_had_every_event_of_their_time`
- Rerun: `flood_triggers:wipe` and `flood_triggers:restore`
- Cost: up to 3 bytes for each flooded event to each of two members, which store up to 8 MiB on disk and in memory
- Remaining: an episode by node inside the flood is missed if the filters are lost too, or by chance if they were over budget. A replay can still alert if the restored copy lacks under 10 s of the flood, or if no peer returns the flood's entries

Withheld events exist on one disk. After its loss, these two histories left the same data in the fleet: the node had the replayed events, and it did not. The second is an episode.
Release 0.3.0 assumed the second, and 0.3.1 the first. [Filters on two other disks](../../design/flood-filters.md) now tell them apart.

## The safe answer without filters

The node answers as for a [deleted flood](../../design/asking-for-copies.md): it may have had every event up to the flood's end. No alert is raised, as the first promise demands.
An alert with the mark `single_source` was the alternative. It would be false for every replay, which is what a shipper does after its collector has lost a disk.

The node knows of the loss because its peers have returned flood entries that it did not write to this disk, and the newest of them is in no withheld log.
The first version took a power loss for that, since a peer can get an entry before its origin syncs it. It missed an episode in default seed 129. The end of a known log now counts only if it spans over 10 s.
