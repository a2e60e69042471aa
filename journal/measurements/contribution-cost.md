# The cost of a contribution at the stress load

## Problem

With 10% of events matching, a node in a site of 250 merges 8,300 contributions a second. 1,000 nodes then saturate 32 cores, and
detection p99 was 3.8 to 10.8 s. Profiles put most samples in `malloc`, `memmove` and the sketches directly after a load from memory:
with 30 nodes to a core, every wake-up starts with cold caches.

## Changes

Two sites of 250 ran side by side, on 8 cores each, with data in tmpfs. Shares are of all samples of the earlier version, from one
profile of each. Together, the kept changes lowered the median node from 2.52 to 2.22% of a core, and raised its memory from 31 to 33 MB.

| change | share before | after | kept |
| --- | --- | --- | --- |
| Sealed chunks wait up to 8 s outside the core, and are checked in order of origin. A batch then handles each key once | 11.4 | 8.8 | yes |
| Facts are inserted in batches, sorted by rule, with their sketch cells prefetched | 5.3 | 4.1 | yes |
| An index flush prefetches its records (share of insert and flush) | 6.6 | 5.6 | yes |
| A merge copies the rest of a key's group without decoding it | 3.6 | 3.0 | yes |
| A sync no longer scans the unstored chunks of peers | 0.7 | 0 | yes |
| A flush sorts by one 128-bit integer | 1.7 | 1.9 | no |
| Leaves skip the test of significance | | no gain | no; their own hot keys would look quiet |
| Fat LTO with one code generation unit | 100 | 100 | no |
| mimalloc with huge pages, against the version with all kept changes | 100 | 96 | no; 14 MB more |

Chunks of 128 entries would halve the signatures, but double what a vessel resends before its first live entry. They were not built.

The console also waited for its log's sync before it passed a verdict to SQLite, which syncs again. On a congested disk, each wait is up
to two syncs. The first is gone, since the sites refill that log. Its own gain was not measured.

Two series of alternating runs on 1,000 nodes (`steady --duration-s 60 --match-percent 10`), each run with a new seed. A star marks
runs in which the virtual CPUs waited for the host for about a tenth of the time.

| commit | detection p99, s | acknowledgement p99, s |
| --- | --- | --- |
| 2a97909 | 9.1*, 3.8, 4.1 | 8.7*, 1.2, 1.0 |
| 92b411d | 4.0, 3.3, 3.7 | 1.3, 0.8, 0.7 |
| 2a97909 | 27*, 8.7, 3.5 | 14*, 3.4, 0.9 |
| 378fbed | 9.9*, 3.3, 3.6 | 5.6*, 1.0, 0.6 |

## What it did not fix

I expected less CPU to end the [queue at the disk](../design/shared-disk.md). It did not, even in a prototype that skipped all batch checks and most
bounds: acknowledgement p99 was 1.4 s. A sync is three requests (data, inode and cache flush), so acknowledgements alone need 27,000 a second.
The disk serves that in 0.2 ms each until segments and index runs add over 100 MB/s; then it falls to 14,000 and stays there.

A run of 180 s still fails, at 6.4 s: the nodes then write 370 MB/s, and every class of alert is slow.

In 60 s, the slowest alerts cross a satellite in the first 12 s of the load, while the uplink's rate estimate grows from 64 kbit/s to the 210 that it needs.
With 14 of the 32 cores taken by other work, one run still failed at 6.2 s: the console listed nothing for about 5 s.

## A second pass

The goal was 15% of a site's CPU. The result is about 9%, so it is missed.

Alternating runs differed by 20% with the host's other work, and shares of a profile moved too. So both versions ran at the same
time on the same 11 cores: two sites of 170 nodes at 14% matching (7,900 contributions a second), for 70 s, with data in tmpfs.

| three pairs | before | after |
| --- | --- | --- |
| all samples, thousands | 106.6, 107.4, 109.4 | 96.7, 98.2, 100.2 |
| median node, % of a core | 2.40, 2.44, 2.45 | 2.15, 2.20, 2.25 |
| median node, MB | 31.8, 32.1, 32.0 | 30.8, 30.8, 30.9 |
| acknowledgement p99, ms | 209, 236, 488 | 119, 148, 316 |
| slowest of about 87 detections, ms | 606, 490, 1,054 | 713, 666, 1,266 |
| WAL files that the median node started | 7, 7, 7 | 2, 2, 2 |
| mean MB that a process wrote (the last two pairs) | 22.0, 22.5 | 21.2, 22.2 |

The changes were not run one by one. These are the samples of the changed functions in the second pair, in % of all samples
before. Ingest and transport, which did not change, went from 13.0 to 12.9.

| change | functions | before | after |
| --- | --- | --- | --- |
| Decompressed keys are cached, and the transcript hashes only challenges and signatures | `verify_batch` | 8.8 | 7.3 |
| The facts of a message are indexed together, so that each rule looks up its periods once for 32 facts | `insert_facts` without the index | 7.6 | 5.4 |
| A flush sorts 64-bit abbreviations; a dictionary remembers its last value | index insert and flush | 6.0 | 4.7 |
| Evicted chunks are moved, in order; a flush prefetches them, and keeps the certificates of growing logs; packed shape keys | `Storage::append` | 4.6 | 3.3 |
| Inline varints and packed shape keys | `put_piece` | 1.8 | 1.0 |
| Inline varints and one buffer for a message's pieces | `Decoder::take_piece` | 1.6 | 1.2 |
| Inline varints, and a binary search for a cursor's rank | merge | 2.8 | 2.5 |
| A piece is appended with one copy; entries know their count; chunks are boxed | `extend_chunk` | 3.7 | 3.4 |
| The same | taking a piece to send | 1.0 | 1.2 |

The key cache (a16e0ec) was removed afterwards. It needed our own copy of the library's batch equation, which 1.5% does not justify.

Heads are now checked for the logs of the oldest chunks, instead of 1,024 at once.

A flush used to start a new WAL file, to list the new segment bytes. That is needed only for chunks that are in no WAL, so it now
waits for the next checkpoint. At this load a crash outside the core therefore loses up to a minute of peers' evidence
instead of about 15 s, both by arithmetic. A checkpoint also leaves out peers' open chunks of the last 3 s there, which adds as
much to the limit of about two minutes. The bytes hardly fell: segments and index runs are most of them.

| what failed | finding |
| --- | --- |
| The sort of abbreviations, at first | 8% slower than sorting entries. It compared keys in a pass without prefetches, and half of the entries spanned two cache lines |
| No fast bins in glibc (`mxfast=0`) | 36,728 samples against 36,597 |
| [Two merge tiers](../design/evidence-index.md) | a fifth fewer index bytes, but more files and slower searches |

Every function of this path now has under 2% of the samples by itself, except point decompression. In those that were annotated,
the samples follow a load from memory.
