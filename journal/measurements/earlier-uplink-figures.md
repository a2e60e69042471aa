# The uplink: figures of releases 0.1 to 0.3.2

This was a page of the manual until 0.3.2. "Now", "current" and "this release" mean builds of 0.3.0 to 0.3.2.

An alert that involves a vessel takes about 0.44 s, of which the satellite takes 0.35 s. A 50-node vessel sends 24 kbit/s on the
reference load and 32 kbit/s on the production load. For a vessel's return, see [outage performance](earlier-outage-figures.md).

The figures are from builds up to commit ed030bc, which precedes the [correctness fixes](verification.md) of 0.2.0 and later releases.
With those of 0.2.0, a vessel under four attacks a second sent 124 kbit/s instead of 98.

## Method

`hmesh bench uplink SCENARIO` starts a 50-node vessel, three ports and a console as real processes. The emulated link has a 700 ms
round trip, 512 kbit/s and 1% loss each way. The vessel gets 167 matching events a second of a load in
[local-cluster.md](../../docs/local-cluster.md), with a new seed in each run. Bytes include all headers and the packets that the link drops.

| option | meaning |
| --- | --- |
| `--workload production` | raw lines, the built-in pack and redundant collectors |
| `--probe-rate N` | N timed attacks a second, whose steps follow each other within milliseconds |
| `--probe-paths` | `ends-on-vessel` (default): only the last step is on the vessel; `ends-ashore`: only the last is ashore; `inside-vessel` |
| `--all-attacks` | every attack of the load, instead of its shortest |
| `--kbit-s`, `--loss-percent`, `--loss-burst-ms` | the link |

Latency runs from an attack's last acknowledgement until the console has stored the alert. A run fails on a missed, false or duplicate
alert; none of those below did. Each cell lists three runs on virtual machines of 8 cores, up to six at a time. Runs took 180 s unless
stated. Release 0.1 ran alternately, under a backport of this benchmark, and cannot run the production load. Missed goals are bold.

## Bytes

| arguments | kbit/s up | goal | result | 0.1 |
| --- | --- | --- | --- | --- |
| `steady` | whole run | 22 | **25.1, 25.3, 25.4** | 32.2, 32.9, 32.7 |
| `steady --duration-s 600` | second half | 22 | **23.8, 23.9, 23.7** | |
| `steady --workload production --duration-s 300` | whole run | 32 | **40.3, 39.4, 40.7** | |
| the same | second half | 32 | 30.9, 31.2, 31.7 | |

- The first minutes cost more, because values are new to the link's dictionary. On the production load, each of the vessel's 200
  addresses also raises its weekly `noisy_address` alert then.
- The downlink carries 2 to 2.5 kbit/s. An idle vessel (`idle`, one run) sends 1.6 kbit/s and receives 1.2.
- An attack of two steps adds 0.3 kB up and 0.7 kB down. One of the production load adds about 3 kB up, and 2 kB down if it spans sites.
- In these runs, signatures took about 4.5 kbit/s. A link with spare capacity now sends them twice as often (about 9, computed). A longer
  `mesh.uplink_signature_interval_ms` saves bytes, but the shore cannot use unsigned entries while the vessel is cut off, or after it has lost its disks.

| shipping instead, without headers, kbit/s | reference | with zstd | production | with zstd |
| --- | --- | --- | --- | --- |
| all logs | 40,600 | 1,960 | 18,600 | 1,120 |
| matching events | 400 | 44 | 210 | 30 |

The loads repeat 4,096 non-matching lines, so real logs would compress less well than the first row.

## Latency

The goal for the p99 is 0.6 s. With `steady --probe-rate 5` (900 attacks that end on the vessel), it is 0.56, 0.54 and 0.55 s at 38 kbit/s.
Release 0.1 takes 1.28, 1.28 and 1.22 s at 36 kbit/s.

The table has the p99 in seconds of `steady --probe-rate 3` on all three paths, with 180 attacks each. Every median is from 0.39 to 0.45 s
(release 0.1: 0.41 to 0.62 s).

| further arguments | ends on the vessel | ends ashore | inside the vessel |
| --- | --- | --- | --- |
| none | 0.58, 0.51, 0.47 | 0.47, **0.63**, 0.58 | 0.53, 0.54, 0.54 |
| the same with release 0.1 | 1.02, 1.20, 1.08 | 1.18, 1.29, 1.28 | 1.21, 1.15, 1.20 |
| `--all-attacks` | **1.29, 1.40, 1.34** | **1.28, 1.29, 1.34** | 0.53, 0.53, 0.51 |
| the same with release 0.1 | 1.66, 1.32, 1.26 | 2.05, 2.04, 1.58 | 1.14, 1.13, 1.22 |
| `--workload production` | **1.00**, 0.58, **0.76** | **0.69, 1.05, 1.05** | 0.51, 0.53, 0.55 |
| `--workload production --all-attacks` | **1.62, 2.11, 2.66** | **1.60, 2.29, 1.15** | 0.55, **0.93, 1.05** |
| `--loss-burst-ms 100` | **0.63, 0.66**, 0.60 | 0.56, 0.60, 0.60 | 0.53, 0.52, 0.51 |
| `--loss-burst-ms 500` | **1.16, 1.64, 1.56** | **0.86, 1.32, 1.26** | **1.44, 1.49, 0.93** |

Only *urgent* evidence crosses at once and with its signature. Other evidence waits up to 0.3 s, and its signature then takes a round trip, so
the alert takes about 1.2 s. An event is not urgent in these cases:

- Its rule's level is below `medium`, or it adds less than 1/32 of the threshold.
- The vessel often logs its detection rule at that score without an alert, such as one more port or DNS name.
- Urgent evidence already takes 64 kbit/s.

## Floods and storms

These runs use `--probe-rate 3 --all-attacks` on all three paths. The vessel is small, so that many attacks have a step on an overloaded node.

In `spoofing --nodes 10`, one node logs 5,000 distinct addresses a second. The goals are 35 s across sites, and P2 inside the vessel.

| slowest attack, s | ends on the vessel | ends ashore | inside the vessel |
| --- | --- | --- | --- |
| reference load (medians 0.5 to 0.6 s) | 1.5, 22, 2.2 | 6.0, 6.9, 27 | 1.0, 1.1, 1.5 |
| the same with release 0.1 (medians 2.8 to 5.1 s) | 12, 12, 11 | 72, 79, 15 | 3.8, 4.4, 3.8 |
| production load | 2.4, 3.2, 2.3 | 10, 33, 30 | 1.0, 2.5, 2.4 |

In `storm --nodes 6 --duration-s 60`, one rule's alerts inside the vessel need ten times the link. The goal for other rules is P2's 5 s.

| slowest of 60 attacks, s | ends on the vessel | ends ashore | inside the vessel | the storm's last alert, from its start |
| --- | --- | --- | --- | --- |
| reference load, 750 alerts a second | 2.2, 2.4, **5.3** | 3.1, 3.2, 4.2 | 2.4, 2.6, 3.3 | 63, 62, 64 |
| the same with release 0.1 | 827, 829, 841 | 829, 837, 841 | 792, 808, 800 | 834, 844, 845 |
| production load, `--address-rate 900` | **36, 33**, 3.2 | 4.8, 4.5, 3.1 | 3.6, **14**, 2.5 | 78, 67, 63 |

The shore decides a storm from its evidence, which is far smaller than its verdicts. In the last row that evidence alone nearly fills the link, and the
processes nearly fill the machine.

## A slow link

These runs use `--kbit-s 64 --probe-rate 1 --duration-s 120`. The goal for the p99 is 5 s.

| arguments | median, s | p99, s |
| --- | --- | --- |
| `steady` | 0.46 | 2.2, 1.8, 1.7 |
| `steady --workload production`, which sends 50 kbit/s | 0.6 | **6.4**, 4.2, **5.6** |
| `flapping`: cut for 8 s in every 30 s; from 10 s after each heal | 0.47 | 1.0, 2.5, 0.6 |
| `flood`: 20 scanners, whose evidence exceeds the link | 0.7 to 0.8 | **13, 16, 14** |

With `--nodes 6 --duration-s 60` on all three paths, evidence that exceeds the link takes a [preview](../../docs/architecture.md#previews). These are single runs of this release on a loaded machine.

| arguments | median across sites, s | slowest, s |
| --- | --- | --- |
| `spoofing --all-attacks` | 0.9 | 4.4 |
| `steady --workload production --match-percent 2` | 3.2 to 3.6 | **40** |
| the same with `--match-percent 5` | 6.4 to 6.6 | **58** |

## A metered link

With `--workload production --nodes 6 --daily-budget-mib 0`, the vessel is [beyond its budget](../../docs/operations.md#limit-a-metered-link) from the start.
These are single runs on a loaded machine.

| further arguments | kbit/s up, down | slowest attack, s: ends on the vessel; ends ashore; inside the vessel |
| --- | --- | --- |
| `--probe-rate 0 --duration-s 240` | 16.7, 1.8 | |
| `--probe-rate 1 --all-attacks --duration-s 60`, on all three paths | 47.3, 16.8 | 2.8; 3.3; 0.5 |

So without failures, a budget of 0 keeps P2. Just after one, alerts took up to 16 s. Both runs cover the first minutes, in which every entity is new and each of the vessel's addresses raises its weekly alert.

## When an end of the uplink fails

`hmesh bench failover --failover-target TARGET --attack-rate 10 --duration-s 135 --topology FILE` kills the target three times,
at the reference load. The topology had a vessel of 50 nodes and three ports of 20, on a busy virtual machine of 4 cores.
Each cell lists three runs, alternating with release 0.1, and no alert was missed, false or duplicated. The p99 is that of the
180 to 320 alerts of the whole fleet in the 10 s after a fault; the maximum is that of the run. The goals are 2.5 s and 4 s.

| target | p99, s | maximum, s | 0.1: p99, s | 0.1: maximum, s |
| --- | --- | --- | --- | --- |
| `gateway` | 1.9, 1.4, 1.6 | 2.7, 2.1, 2.1 | 2.1, 2.1, 2.5 | 3.9, 3.2, 3.9 |
| `mirror` | 2.3, 2.1, 2.0 | 2.7, 2.8, 2.4 | 3.7, 2.9, 3.3 | 5.6, 4.8, 4.1 |
| `site` | 2.0, 1.8, 2.5 | 2.2, 1.8, 2.8 | 6.0, 5.2, 4.1 | 7.9, 6.8, 5.3 |
| `mirrors` | **4.7, 3.8, 4.6** | **5.4, 5.1, 5.9** | 6.6, 6.6, 6.9 | 8.1, 8.7, 7.8 |

With this many attacks the vessel sent 151 to 221 kbit/s, twice as much as with release 0.1.

## Limits

A change of the vessel's address is tested only in virtual time, by `hmesh-net`'s tests.

## Watching the link

`hmesh_uplink_backlog_entries` on the gateway shows what waits for the link, and `hmesh_uplink_contact_age_seconds` how long
it has been down. A cut-off vessel sends about 1 kbit/s of probes. On every node of a vessel, the fleet
page and `hmesh status` show the link as down once the gateway has not heard the shore for 18 s.
`network.max_wan_kbit_s` caps the mesh's share of the link.
