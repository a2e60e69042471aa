# Handoff on old history

## Problem

Nothing settles while a shore site is down, so a new ring owner needs the whole history. In release 0.1, with 5 million events over
20 days, killing a key's three owners delayed its alerts by 136 s or more. The new owner loaded 4,000 facts a second and wrote 15 KB for each:
a scan delivers all days of one key before the next key, so every insert needed another period's bounds.

## Options

| option | finding |
| --- | --- |
| a larger cache of bounds | not built: 20 days of an hourly rule are 480 periods |
| scan period by period | not built: each scan reads every run that overlaps it |
| copy the predecessor's index | not built: the predecessor is usually dead |
| newest timespan first; store older facts without bounds, and evaluate them in one pass (chosen) | live alerts never wait; an old one waits for the pass |

## What aged disks found

`hmesh bench promises --history-millions N` ran on one virtual machine of 8 cores, once for each row. Fresh disks had shown none of these.

| history | symptom | cause | change | after it |
| --- | --- | --- | --- | --- |
| 10 million | an owner took 262 MB, and made 360,000 evaluations | periods that were loaded in bulk have no bounds, so each fact that a new mirror relayed was a candidate | above 1,024 queued candidates, old facts join the next pass | 124 MB, together with the next row |
| 10 million | 29 of a mirror's 57 MB of heap were memtables | a field had pushed their slots from 32 bytes to 64 | the lengths moved into the record | 21 of 34 MB |
| 10 million | owners lost their links with `feed_overflow` | a mirror that catches up relays faster than an owner takes | the excess is read from the logs | only a unit test |
| 10 million | each step of a load read the server's whole index | an index that is rebuilt log by log has runs that span all time | all logs go back in time together | not measured alone |
| 100 million | no owner loaded anything for over 8 s | a holder read every unsettled entry to find the oldest | it uses the times of its segments | not measured alone |
| 100 million | 3 of the returned vessel's 50 episodes were not listed when the run ended | probably a rule of 250 facts behind passes over millions, on owners that were killed again | the smallest rule goes first | 50 of 50, the last after 149 s |
| 100 million | a wiped archive reached 780 MB, and was not ready after 6 minutes | it evaluates no candidate until it is ready, and had 525,000 | above 16,384 candidates, a site's old facts wait for one pass too | no node above 196 MB, and all became ready |

Why that archive had so many candidates is unknown. Wiped in a quiet site, one copied 24 million entries in 130 s with 81 MB and 1,253 candidates.

The third run with 100 million was the first to pass. Two checks changed on the way. Scores are read only once wiped archives are ready. P9's
packet rates are both taken within the cut, because the heal alone gave a ratio of 2.07 without any history.

Memory misses its target of twice a new fleet's while nodes copy or load history: 2.1 times at the median, and 4 times for the worst node. Heap
profiles show about 4.5 MB of memtable and top keys for each mirrored site, and 17 MB of cached chunks during a copy. The highest peaks were not profiled.

## The rate of a load

The target was a million facts a second. A restarted owner's rate, from its first fact to its last:

| facts | rate, thousands a second |
| --- | --- |
| 3.5 million | 771, 329 |
| 8 to 10 million | 683, 736, 584 |
| 50 million | 563, 582 |

These are different builds on two machines, whose speeds differ. In the run with 736, the middle 6 s ran at 1.07 million, with the owner's thread
busy. Its profile is flat: the largest function is `memmove` with 8%, and evaluating the previous step takes about as much as loading.
The servers are also loading, as stand-ins for the owner that was killed.

Two guesses were wrong. I expected the pacer to mistake merges for contention, and let them alternate with the load's slices. I also let a
brief stand-in drop its partitions early. Together they gave 562 against 584, so neither was kept.

## Not built

- A wiped archive is not ready until it has the whole history. It could be ready after one timespan, but would then take roles that need the rest.
- A mirror that fills in for seconds starts copying the whole site.
- An owner's index is a cache that a restart discards. Keeping it would need the feeds' checkpoints on disk.
