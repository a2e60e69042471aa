# Deleting early only on confirmed copies

## Problem

Three paths deleted data before its expiry, each with its own test: the floor of evidence (none), the floor of verdicts (any archive in reach), and a leaf's release (the stored set `archived`). That set
never lapsed, and counted unsynced entries and archives that delete. Two of the paths lost acknowledged events (V1, V2).

## Decision

`Floors::deletable` lists positions, and storage applies a floor to nothing else. `SyncedCopies::select_deletable` is its only source. An archive answers `RequestSynced` after a sync that covers its answer.
An answer replaces the previous one, and counts for 15 s, while its sender is responsive, complete, and at least as large as the third largest archive. So nothing has to be withdrawn when the archives change,
and two small archives cannot rely on each other. `archived` remains as a hint of what a stand-in need not get.

A mirror's copy of another site's evidence needs no confirmation, since that site's archives are its three copies. Asking them would cross the satellite link. A mirror still keeps undelivered verdicts.

A segment with unconfirmed chunks is deleted only if they are at most half of it. Otherwise each pass would rewrite the same chunks.

## Options

These were compared by reasoning; only the chosen one was built.

| option | why not |
| --- | --- |
| Restrict the floor to the stored `archived` | A confirmation would outlive a wiped or replaced archive. |
| Count only complete archives toward the third largest budget | It fixes V2 alone, and needs stored states of dead members. |
| Let the next leaf take all unarchived entries | Every leaf would fill with the same entries, so a site of any size would last as long as one leaf. |
| Have the successor ask when it gets the role | Its children subscribe first, and their backlog would fill it. So the three next leaves ask every 2 s while archives are missing. |

The first version gave up a copy of the history only when the announced backlog exceeded the room. In the protocol harness the backlog arrived with its announcement, and filled the leaves. Hence the estimate before the copy.

## Cost

- With exactly three large archives, the failure of one stops all early deletion in its site. The small nodes then fill up in turn, and the site answers 503 when fewer than two others have room.
- A node above 70% of its budget that holds peers' evidence or verdicts gets each archive's coverage every 2 s, and makes it sync.
