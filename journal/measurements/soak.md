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
