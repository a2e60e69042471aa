# The console's state: cursors, ids, tombstones and deliveries

## Problem

Five entries (T60, T68, T612, J2 and the old incident id) had each ended with a proof that no fix exists. All five proofs assumed that the store had to decide from its own disk, after that disk had been
rolled back, replaced or trimmed. Each fix before had added one more sign from which to guess: inodes, a runtime directory, second copies in indexes, `muted_attempts`, `unverified_verdicts`, `was_listed`.

## Design

The fact that the store lacked now lives where the fault does not reach it.

| fact | where it is now |
| --- | --- |
| which alerts a client has seen | in the client's `cursor`: a sequence and a running hash of the ids |
| which incident an id means | in the id: 52 bits of an alert's id |
| that an alert was deleted | in the table `listings`, whose rows also hold the running hashes |
| what an output has sent | in annotations, which the sites replicate |

An outbox row no longer says what to send, only where to look. One function derives the next message from the alert, its incident and the delivery annotations. So any change may queue an alert again, a repair copies no queue,
and the messages for `single_source` and for a reopened incident needed no state of their own.

## Options

- **An output's identity.** By `name` alone, two consoles with a `siem` each would have shared deliveries and lost alerts. It is a hash of the name and the URL, and for a loopback URL also of the console's name.
  Progress from release 0.2, or under a former URL, is logged once under the present identity.
- **A lease between running consoles** was not built. Both may send a new alert, with the same key. A lease would delay alerts whenever its holder is cut off.
- **Deriving mutes at the time of sending,** without `is_forwarded`, failed two tests. With a decider's clock ahead, a local unmute must not release the alerts that were stored under the mute. The column stayed, and now depends on mutes only.
- **Deleting the rollback signs** would have saved 160 lines, but clients of 0.2 use `store_id` with `after`. They stay.
- **Migration** is in place, in one transaction. A rebuild would have lost the incidents' activity, which the mesh cannot supply after the retention period. Release 0.2 refuses the new file, because it would misread the ids.

## What failed

The new tables add nine pages to an empty store, and the test of a 256 KiB store overshot its limit: 372,736 bytes against 327,680. A smaller share for tombstones gave 344,064. The cause was older: a commit inserted first and evicted
afterwards, so the file grew to the peak. It now evicts first.

The withdrawal after a new disk passed its tests and failed on real processes; see [T68](../bugs/console/T68-withdrawal-reaches-no-output.md).

## Costs

- Annotation logs never expire. A batch of deliveries is one entry of about 170 bytes and 35 more for each further alert, on each console and on a few nodes of each shore site. At 1,000 single deliveries a day that is
  about 60 MB a year before signatures (computed). A console reads all of them at each start, and holds its outputs meanwhile. With 100,000, a development build on a loaded
  machine took 0.9 s for that, and 4.9 s with a new disk; they took 40 MB in `alerts.sqlite`. The same run inserted 3,000 alerts a second.
- The first start of 0.3 needs free disk space for the migration.
- A voided console's deliveries are sent again.
