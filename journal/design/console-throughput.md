# The console under the dense fleet's alerts

## The problem

At 280 alerts a second the console of 0.3.4 took 116% of a core, 4 ms an alert, against a goal of 30%. An episode had 1.8 verdicts.

| part | % of its samples |
| --- | --- |
| the store: inserts 16, commits 10, the follower's writes 5, reads 2, other 15 | 48 |
| checking verdicts and the heads of their chunks | 10 |
| completing samples | 5 |
| QUIC | 10 |
| across all parts: `malloc` 17, futexes 7, FTS5 5, zstd 4, `pcache1TruncateUnsafe` 3.5 | |

The limit of the store, by arithmetic with its present schema: about 0.4 ms an alert, or 11% of a core. That is three zstd frames, twelve
B-tree inserts of which four go to a random page, 600 trigrams, and each page written twice. A verdict also has about ten signatures.

## Measuring

`cargo run --release -p hmesh-console --example store_benchmark` submits the dense fleet's mix while a client follows the long poll, and then a heal's backlog
with three verdicts an episode. It needed 1.4 to 1.9 ms an alert on 0.3.4, where the fleet's profile gives 2.0. It still submits the duplicates that the mesh now omits.

All times are from a build without LTO, with glibc's allocator, on a host whose 16 cores had a load average of 35 to 130. One binary varied by 30% between runs, so only the large differences
count. Each step is one run beside a run of 0.3.4, and not three.

| after 10,000 alerts | steady: CPU an alert, µs | written, kB | latency p50, p99, ms | heal: CPU, µs | new alerts p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.4, three runs | 1,712 to 1,913 | 110 to 114 | 26 to 28, 79 to 99 | 1,028 to 1,055 | 866 to 992, 1,306 to 1,655 |
| the index's net changes once in a transaction | 1,757 | 112 | 21, 55 | 788 | 596, 765 |
| and commits 25 ms apart, a queue of 256; two runs | 1,644 to 1,782 | 95 to 97 | 30 to 31, 69 to 76 | 878 to 941 | 119 to 131, 233 to 530 |
| and 40 ms, cheaper zstd, no triage of a new incident, a smaller cache, `fdatasync` | 1,030 | 88 | 37, 79 | 711 | 105, 188 |

Three alternating runs of the result, with 3,000 stored alerts and a backlog of 3,000, at a load average of 120:

| | steady: CPU an alert, µs | p99, ms | heal: CPU, µs | p99 of new alerts, ms | largest WAL, MiB |
| --- | --- | --- | --- | --- | --- |
| 0.3.4 | 1,964, 2,030, 2,053 | 262, 274, 234 | 1,349, 1,190, 1,298 | 1,694, 1,527, 1,661 | 474, 443, 485 |
| all of the above | 1,278, 1,255, 1,316 | 110, 91, 121 | 863, 807, 858 | 314, 193, 251 | 195, 273, 465 |
| and a last checkpoint that commits wait for | 1,208, 1,257, 1,214 | 94, 88, 120 | 812, 836, 862 | 253, 221, 349 | 74, 84, 71 |

On that host a heal was stored at 780 to 920 episodes a second, each with up to three verdicts, against 640 to 750. A backlog of 30,000 episodes would take over 30 s.

## Decisions

- **The search index.** FTS5 writes its pending terms before every statement that has a savepoint, and at every descending rowid. That was one segment for each alert, and 19% of the benchmark.
  A transaction now collects the net changes of the index and of the facet counts. That gained nothing at first in the steady phase, whose commits had one or two alerts.
  With fewer, fuller segments FTS5 merges less often, and a full node's store of 256 kB grew to 408 kB. So eviction now merges too.
- **Shared commits.** The long poll woke at each verdict and committed it. The writer now commits at most 25 times a second, after a burst of eight, and the long poll wakes after that.
  It costs up to 40 ms under load, and nothing below 25 verdicts a second. I expected this to be the largest gain, but at 25 ms it was within the noise: most pages belong to an alert, and not to its commit.
- **A short queue.** A new alert waited behind 2,048 verdicts of a backlog in the store. The rest now wait in the mesh, where live verdicts and then those with recent events come first.
  Smaller batches cost a heal 11 to 19% more CPU.
  They also failed four simulator tests with "the console has no verified alert". The simulator runs no writer, and relied on a read to commit every pending verdict. A read commits one batch, and none while
  the writer is behind, so a burst of 160 verdicts stopped its store for good. It now flushes the store. The same assumption lost a mark in the product ([V147](../bugs/console/V147-mark-of-a-pending-alert-is-lost.md)).
- **zstd.** The documents' dictionary at level 3 made a real proof of 27 kB 18,746 bytes, and level -1 without it 18,775. Level 1 made a document of 13 kB smaller than level 3, 1,566 bytes against 1,625.
  Proofs fell from 9% of the benchmark to 3%. Every release reads these frames.
- **The writer's cache.** After a page split, SQLite scans its whole page cache at the commit. With 4 MiB in place of 32 that left the profile.
- **Duplicates.** The console built, stored, completed and rechecked every verdict. It now remembers the best verdict of 20,000 to 40,000 episodes. It still checks the signatures of each further one, so a false one is
  quarantined as before. A later verdict of a verified episode only enters the coverage. An earlier one is completed, because the first decision determines whether a mute covers the episode.
- **The follower** sent each lookup in its own packet, and synced nearly every incident by itself. It now takes eight incidents at a time.
- **Checkpoints.** The WAL starts again only after a checkpoint that no commit has overtaken. It grew beyond its 64 MiB and was truncated again and again (2.8% of the console), and meanwhile storms were paused.
  Commits now wait for one last short checkpoint. That bounds the WAL, and changed neither CPU time nor latency measurably.

On 3 ports of 5 and 3 vessels of 2, with 63 alerts a second, the console fell from 38% to 27% of a core, and sent 2.4 MB in place of 3.1 MB. That is one run each, and includes the new allocator. The second
run shared its cores with compilers.

## A million alerts

With 1,000,000 stored incidents an alert took 1,715 µs and 123 kB, and with 10,000 in the next run 1,235 µs and 75 kB. In the heal it was 1,387 and 1,165 µs. The host withheld a third of the CPU time, so the latencies mean nothing.
Four indexes have random keys, so in a large store each alert writes four pages of its own, which is the bound. FTS5's merges grow with the logarithm, and were 26% of filling that store.

## What stands in the way

The profile of the store is now flat: WAL frames and syncs 16%, FTS5 16%, zstd 9%, checkpoints 3%, reads 3%, the sequence's record 2%.

| not built | why |
| --- | --- |
| index incidents once a second | it needs a stored list of unindexed incidents, which an earlier release would corrupt after a rollback |
| ascending keys for incidents and ids | a new schema |
| one write for all frames of a commit, in the VFS | about 4% of the store, for unsafe code on the path of durability |
| skip the signatures of duplicates | about 3% of the console, and a false duplicate would no longer be quarantined |

Completion runs 16 jobs, and each asks its sites in turn. In the dense fleet's profile, about a fifth as many alerts were upgraded as inserted. So most sampled alerts stay unverified while that load lasts, and completing all would cost
more than has been saved here. That is inferred from the profile: no metric shows the queue.
