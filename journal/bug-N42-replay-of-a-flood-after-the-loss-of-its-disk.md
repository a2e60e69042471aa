# N42: a replay alerts after the flooded node has lost its disk
- Class: W
- State: open
- Found by: an independent test on real processes
- Test: none
- Rerun: none; it has no check
- Cost: none
- Remaining: if a flooded node's disk is wiped or restored from an old copy, a replay of its withheld events at another node raises an alert by node, which is never marked `single_source`

Withheld events exist on one disk. After its loss, these two histories leave the same data in the fleet: the node had the replayed events, and it did not. The second is an episode.
For a named host inside one site, release 0.2.3 assumed the first, and so missed the second. No fix was attempted. Keeping the withheld log on other disks was [rejected for its packets](flood-backups.md).
