# What grows in two hours

## Problem

No run had lasted over 10 minutes, so nothing had ever expired under churn. `--workload soak` shortens the timespans and the retention period to 5 minutes.

## Result

100 real processes, 600 faults, one run. Every answer was right, and descriptors and latency were flat. The median node, in MB:

| minute | 30 | 60 | 90 | 120 |
| --- | --- | --- | --- | --- |
| alert store, with its WAL | 7.3 | 10.2 | 13.0 | 16.2 |
| logs and indexes | 6.1 | 7.5 | 9.6 | 8.6 |
| matched lines | 1.5 | 2.2 | 3.4 | 2.7 |
| memory | 34 | 36 | 38 | 39 |

One node listed 349 alerts at minute 43, and another 1,457 at minute 95. Segments were then up to 37 minutes old, and a wiped node fetched 4.4 MB at once.

## Two causes, found by reading and shown by unit tests

- A node accepted expired verdicts, since they may be undelivered, but refused the expired settlement that names them as delivered. After a wipe
  it therefore kept every later verdict, and passed them on. It now accepts both. A console's server also forgets deleted verdicts once in each
  retention period, so that it names them again if a peer still offers them.
- The positions of deleted logs stayed in memory, and in every subscription, until the process ended. Each start of a peer adds logs.

## What is not shown

I expected a shorter run to confirm the first fix: 30 nodes, a retention period of 70 s, three times the churn, both builds side by side. After
27 minutes they did not differ: 6.2 and 6.1 MB of logs and indexes, and 9.3 and 10.5 MB of alert store without and with it. Either the run
was too short for the fault to spread, or it is not the main cause. Two hours have not been run since.

In that run, two thirds of the alert store were SQLite's WAL file, which keeps its largest size, and a sixth the search index.
`journal_size_limit` was not tried.

## Release 0.3.2

40 nodes ran `hmesh bench churn --workload soak --duration-s 7200 --seed 46`, while a rule was added or removed every 3 minutes. The host was saturated.
Holders, as median and maximum, in MB:

| from minute | 12 | 24 | 36 | 48 | 60 | 72 |
| --- | --- | --- | --- | --- | --- | --- |
| segments | 4, 21 | 8, 34 | 13, 60 | 17, 76 | 23, 88 | 22, 98 |
| alert store, without its WAL | 2, 4 | 4, 6 | 5, 11 | 7, 12 | 8, 16 | 9, 18 |
| heap | 20, 68 | 25, 78 | 35, 80 | 34, 90 | 38, 100 | 44, 103 |
| descriptors | 38, 85 | 42, 85 | 50, 85 | 50, 85 | 56, 85 | 57, 87 |

Data expires after 15 minutes, so the segments should have been level from about minute 25.

| what grows | how it was found | state |
| --- | --- | --- |
| verdicts in segments | the files' creation times: a node wrote 16 MB of them within seconds, twice in five minutes | [N210](../bugs/storage/N210-expired-verdicts-circulate.md), fixed. The first fix above made it worse: forgetting deleted verdicts fetches them again |
| records of entities | jemalloc's heap profiles | [N211](../bugs/storage/N211-expired-records-stay-in-memory.md), fixed |
| summaries, the largest part of an owner's heap | the same | they expire by the day, so two hours cannot show that. `mesh.summary_memory_mib` bounds them |
| tombstones of alerts, and rows of deleted findings | `dbstat` | by design, up to a share of the store's budget |
| the search index, at 5 kB for each live incident | `dbstat` | a wrong guess. In a model of 120,000 insertions with 500 live rows, its peaks stay at 1.1 MB |

A node expired no verdict in a pass that found over 1,024 without a receipt, so a sustained storm postponed their expiry until it ended. That is [fixed](../bugs/storage/V108-storm-stops-expiry-of-verdicts.md).

## Fourteen days in 28 minutes

To reach the expiry by day, 13 nodes ran under `libfaketime`, with a retention period of one day. Every two minutes all clocks stepped by a day, and `hmesh load run` sent
78,000 matching events of new entities. No day had a missed, false or duplicate alert. The heap of the vessel's five holders, in MB:

| day | 3 | 7 | 13 |
| --- | --- | --- | --- |
| 0.3.2 | 21 to 26 | 34 to 54 | 52 to 71 |
| with the fix of N211 | 21 to 24 | 26 to 34 | 30 to 51 |

The ports' busiest nodes reached 100 to 120 MB in both runs, and changed little after day 9.

## The end of the two hours

The run of 0.3.2 ended with 28,711 required episodes, and none missed, false or duplicate. Its p50 was 362 ms and its p99 4.3 s, at a load average of up to 300. From minute 105, the median holder had 48 MB of heap and 32 MB of segments,
and the largest 130 MB of each. Descriptors had levelled off.

The same load with the fixes of N210 and N211 was stopped after 43 minutes, without the oracle's check. From minute 36, the holders' segments had a median of 13.5 MB and a maximum of 38 MB, against 13 and 60 MB on 0.3.2 in minutes 36 to 48.
The maximum had hardly changed since minute 24, but the median still grew. That is too short to confirm the fix.
