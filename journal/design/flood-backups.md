# Flood backups

## Problem

A flood's newest sets wait on the origin's disk for their release, and P4 needs them on two other disks after 5 s. Release 0.2.3 sent them to two members as one signed backup of at most 2 MiB, and lost the rest with the disk
([T270](../bugs/detection/T270-disk-loss-during-a-flood.md)). It also encoded every unreleased entry again every 2 s. Under a scanner it left P9 a margin of 0.7 packets a second.

## Options

1. **Two members follow the whole withheld log**, and publish from it after the origin's silence.
2. **Many small backups** of the unreleased entries only.

The table has what one origin sends to both members, for one address that scans ports under the built-in pack, over 60 s of virtual time in the protocol harness. Option 2 ran. For option 1, the same
events were signed and encoded in batches of 2 s, and not sent. Packets are messages cut at 1,200 bytes, without acknowledgements.

| events/s | 1: bytes/s | 1: packets/s | 2: bytes/s | 2: packets/s |
| --- | --- | --- | --- | --- |
| 1 | 195 | 1.0 | 225 | 1.0 |
| 10 | 487 | 1.0 | 643 | 1.0 |
| 100 | 2,950 | 3.0 | 978 | 1.0 |
| 1,000 | 21,606 | 18.3 | 957 | 1.0 |
| 10,000 | 208,389 | 174.3 | 957 | 1.0 |

At 100 events a second, following adds 2 packets a second, about three times the margin, and it grows with the flood. It also triples the flood's disk space in the site. And a follower cannot
pick what to publish: a signature covers a chunk's prefix and names the withheld stream, which no peer accepts as evidence. So it was not built further.

## Choice

Option 2. The thinner gives the writer a weak handle of each newly withheld observation. Every 2 s the writer appends those that are still unreleased to its last backup, and starts another at 256 KiB. A backup
that is more than half obsolete passes its remaining entries on, and ends 4 s later. A new holder gets them at 1 MiB for each reconciliation.

The backups need no limit of their own, because the thinner withholds at most 16 MiB of unreleased observations. It publishes what exceeds that, which makes it durable too.

The first version judged a backup before it appended the new entries. A fast flood replaces a whole set between two updates, so every update started a backup, with a certificate: 39,500 bytes where the test allows 20,000.

## Two leads that did not hold

- A holder's publication of a flood with old dates was thought to stop at a parent that keeps no history. In a site of 100 it reaches the archives:
  `the_backup_of_a_flood_with_old_dates_passes_the_nodes_that_keep_no_history`.
- Retiring a site was thought to lose its unreleased events. A retired site keeps uploading: `a_site_that_is_retired_during_a_flood_uploads_its_end`. If all its nodes are switched off during a flood, the
  newest sets stay on their disks, like any evidence that was not uploaded.
