# Filters of flooded events

## Problem

After a flooded node lost its disk, nothing told a replay of its withheld events from a second source ([N42](../bugs/detection/N42-replay-of-a-flood-after-the-loss-of-its-disk.md)). On real processes, 8 of 8 episodes inside such a flood were missed.

## Options

| option | bytes an event | finding |
| --- | --- | --- |
| Members follow the withheld log | about 10 | [measured earlier](flood-backups.md): it breaks P9 at 100 events a second |
| A list of times and fingerprints | 5 or more, computed | not built. At its bound, it goes from exact to useless |
| Bloom filters within a byte budget | up to 3 | chosen. With fewer bits it has more false positives, and with none it is the former safe answer |

By the usual formula, 24 bits an event give 1 false positive in 100,000, 16 give 1 in 2,200, and 5 give 1 in 11. The last is the base budget at 100 events a second. A false positive makes one event a presumed copy, so it can hide an episode and never raises an alert.

## Choices

| question | choice | rejected |
| --- | --- | --- |
| How does P9 hold? | 128 bytes an update, which go with the backup. The reserve is unused while a flood of the node has an alert, since a scanner of every node has one within seconds | one token bucket: each node would spend its 256 KiB, about 440 packets, at the start of a scan |
| Who matches the events? | the origin, which fetches its filters from up to 12 members when a request first needs them | the members: each request would need another hop, and neither member need have all filters |
| How is a missing filter noticed? | the filters also have the flood log's entries, which enclose every withheld event. All of the key's must match, and the filters between them must be consecutive | a chain with the newest time so far. It needs durable state on the disk that is lost. The entries also reveal a new sum rule, whose facts have other fingerprints |
| Are they signed? | no. A false filter can hide an episode by node, as a missing one does, or make a replay alert, which a member can do with events of its own | |
| What does the decider do? | it keeps the presumed copies with its candidate, and its next search leaves them out of the test by node | refuting only the witness, as before: the episode then needed two hosts, so a replay hid every later real event. The origin signing a copy: a filter proves nothing |

The answer lists the matches in its existing `summary` field, so its encoding is unchanged, and release 0.3.1 reads it as a plain deletion.

Nothing here needs the site's index on a member. The origin needs its own flood entries of one key, and the ids of decided episodes.
