# Late alerts after an outage: figures of releases 0.1 to 0.3.2

This was a page of the manual until 0.3.2. "Now", "current" and "this release" mean builds of 0.3.0 to 0.3.2.

Three days of a 50-node vessel are 43 million log entries, which take about three hours to cross a 512 kbit/s link. The alerts
do not wait for that. The gateway sends the vessel's own verdicts first, then a [preview](../../docs/architecture.md#previews) of the backlog,
then the evidence that the shore requests, and then everything else.

With previews, only one run exists: on the production load, the last late alert after 140 minutes (0.8 million entries) took 12 s, on a loaded machine
(`--workload production --nodes 2`). The figures below are those of release 0.2, which scanned the gateway's index for an *outline* of the backlog instead.

## Method

```sh
hmesh bench outage                                        # 140 minutes; takes 3 minutes
hmesh bench outage --outage-minutes 4320 --nodes 4 --duration-s 260    # 3 days; takes 12 minutes and 20 GB
```

The command starts a vessel, three one-node ports and a console as real processes. The emulated link has a 700 ms round trip and 1%
loss. It cuts the link, posts the matching events of the outage with their past timestamps, and heals once the nodes are idle.
The load then continues in real time, with two attacks a second. The vessel always gets the events of 50 nodes, and 100 attacks are planted in
the outage. [Local cluster](../../docs/local-cluster.md) describes the reference and production loads.

The oracle evaluates every event, and each episode that it requires is matched with its alert. A false or duplicate alert fails the
run. An episode without an alert is listed, and fails the run if the backlog has drained.

| option | meaning |
| --- | --- |
| `--shore-load-nodes N` | the three ports share the events of N nodes (default 15) |
| `--sample-shore` | the ports get only the keys whose mean score is 91 to 105% of the threshold. For 4,000 nodes, that is 36 million of 3.4 billion events. The shore decides busier keys alone, and one vessel cannot complete rarer ones |
| `--vessels N`, `--kbit-s RATE` | N vessels return at once, each on a link of that rate (default 512) |
| `--dir DIR --heal-at-s TIME` | run on each machine of a cluster of [several](../../docs/local-cluster.md#several-machines), with one agreed Unix time |

## Results

Times run from the heal until the console has the alert. Each cell lists its runs, on virtual machines of 4 or 8 cores. No run had a
false or duplicate alert, and every late episode had its alert unless stated. Missed goals are bold.

| load and shore | backlog entries | late episodes ashore | last of them, s | goal, s | vessel's verdicts | last of them, s (goal 10) | live attacks, p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reference, 15 nodes | 1.4 million | 26 to 37 | 43, 38, 31 | 45 | 50 | 9.2, 6.9, 7.3 | 0.7, 0.7, 0.7 |
| production, 15 nodes | 1.5 million | 19 to 29 | 25, 23, 24 | 45 | 230 | **14, 11, 12** | 1.6, 1.7, 0.9 |
| reference, 4,000 nodes, sampled | 43 million | 900 | 64, 67, 60 | 120 | 860 | **20, 19, 21** | 1.5, 1.1, 1.0 |
| reference, 15 nodes | 43 million | 300 | **194, 193, 177** | 120 | 600 | **29, 31, 30** | 0.8, 0.8, 0.8 |
| production, 6 nodes | 62 million | 27 | 81, 96, 95 | 120 | 419 | **13, 12, 12** | 1.3, 0.9, 1.3 |

The vessel has 10 nodes in the first row, and 4, 2, 4 and 2 in the others, so that the disks fit. In the last row one collector also gets
the other's events, and the three runs share a seed. The gateway's memory stays under 140 MB.

Release 0.1 takes 356 to 358 s for the first row's backlog, under its own benchmark. Extrapolated, it takes three hours for 43 million entries.

| step | cost |
| --- | --- |
| the vessel's verdicts | The link is back after about 3 s, and each verdict takes 1 to 2 kB. So 10 s suffice for about 200 |
| reference load, small shore | A key crosses at 2,000 to 5,000 events, three quarters of them on the vessel. About 750,000 facts of 9 bytes must cross. Against a large shore, the vessel has only 25 to 75 of them |
| production load | The gateway scans its index for 40 s or more to build the outlines, rules of higher levels first |

### At 64 kbit/s

One run each, after three days. The goal for the last late alert is 20 minutes.

| load and shore | late episodes ashore | vessel's verdicts | live attacks, p99 |
| --- | --- | --- | --- |
| production, 6 nodes | the last of 25 after 184 s | 134 s | **653 s** |
| reference, 15 nodes | **164 after 20 minutes, with 134 episodes still waiting** | 432 s | 1.6 s |

Live traffic takes over half of this link under the reference load. In the production run, with its duplicated stream, it exceeded the link:
the backlog grew, and 100 episodes were waiting after 20 minutes. The 20 of them that the benchmark lists were all live attacks.

### Ten vessels at once

One run of the production load on five machines, with ten backlogs of 41 million entries. The last of 242 late episodes ashore had its alert
after 73 s (goal: 5 minutes), and the last of 4,242 verdicts of the vessels arrived after 19 s. Live attacks had a p99 of 1.3 s.
The reference load was not measured with ten vessels.

## A split site

A port of four nodes is split in halves, which acknowledge 1.2 million matching lines under the built-in pack: 24 minutes of a port of 250. The heal
completes 40 planted episodes and about 1,600 others. Three alternating runs, on an idle virtual machine of 32 cores (AMD EPYC):

| | 0.2.3 | now |
| --- | --- | --- |
| last of the 40 late alerts, s after the heal | 26, 28, 29 | 7, 7, 10 |

## Limits

An episode that the preview misses is not lost. Its alert comes when the backlog reaches its evidence, which may take hours. That applies to a key
that is left to a default, because its detection rule has over 16,384 waiting entities and days, if:

- the shore has no evidence of it;
- it needs the defaults of several vessels;
- the defaults alone are at most one event short of the rule's condition.

The check of a long production outage can take [over 70 GB](../bugs/test-tools/N120-outage-check-exhausts-memory.md).
