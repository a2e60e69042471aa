# Whole fleets: figures of releases 0.1 to 0.3.3

These sections stood in the manual until 0.3.4. The [performance page](../../docs/performance.md) describes the loads and the links.

## The whole fleet

6,000 nodes in 55 sites ran on 120 virtual machines with 720 cores in all and a 1,500-byte MTU, laid out as in
[Several machines](../../docs/local-cluster.md#several-machines). The machines shared their hosts and tunnelled their traffic, so speeds
vary between runs. The disks started empty. The build was 441c9ab, which has the redesigns of 0.3.0 but not its last fixes.

The load was `hmesh load run all --workload production --attack-rate 10 --duration-s 360 --cut-s 180`: a scanner on every node, a cut
of a third of the nodes with a replay after the heal, churn of 5% a minute, and a crash of the console. Every sample was completed within 10 s of a fault.

| | 1% matching | goal |
| --- | --- | --- |
| events/s | 1.98 million | |
| episodes; missed, false, duplicate | 21,411; 0, 0, 0 | |
| all: p50, p99, ms (samples) | 369, 1,973 (3,470) | p99 2,000 |
| in a shore site | 85, 875 (559) | 2,000 |
| across shore sites | 246, **2,129** (543) | 2,000 |
| in a vessel | 470, 1,973 (539) | 2,000 |
| across a satellite | 523, **10,719** (449) | 2,000 |
| acknowledgement p99, ms | 117 | 250 |
| requests refused and sent again | 0.03% | |
| median node: % of a core, MB | **3.2**, 55 | 1 |
| median open node: % of a core, Mbit/s | 32, 9.6 | |
| packets under the scanner | 1.23 × | 2 × |
| after the heal: waiting verdicts, last late alert | **37 s, 105 s** | 10 s |

Missed goals are bold. The tail follows the heal: 218 alerts took over 30 s, which breaks the [deadline of P6](../../docs/guarantees.md#p6-complete).

**With 10% matching ashore and 3% at sea, those machines were saturated.** They acknowledged 1.4 million events a second, and alerts took minutes. 200 s after a
load of 150 s, 25,202 of 44,004 episodes were not listed yet, and 23 alerts were false. [Their cause](../bugs/detection/N30-copy-during-replication-lag.md) is fixed, but neither run has been repeated on a later release. The [journal](../measurements/where-the-time-goes.md) shows where the time of both runs went.

## One machine

The figures of this section are from builds up to commit ed030bc, which precedes the [correctness fixes](../measurements/verification.md) of 0.2.0 and later releases.
1,000 nodes ran on 32 AMD EPYC cores and one ext4 disk, where the launcher sets [`shared_host`](../../docs/configuration.md#settings).
200 nodes ran on a virtual machine of 8 cores. No run had a missed, false or duplicate alert.

### Without faults

`hmesh bench steady --topology 1000 --duration-s 40`, with 26 to 52 samples in each class:

| | reference, three runs | production |
| --- | --- | --- |
| p99 in a shore site, ms | 50–77 | 126 |
| across shore sites | 109–121 | 253 |
| in a vessel | 539–702 | 578 |
| across a satellite | 493–553 | 608 |
| acknowledgement p99, ms | 12–15 | 52 |

### The promise check

[`hmesh bench promises`](../../docs/guarantees.md#the-promise-check), for 600 s with 200 nodes and 200 s with 1,000:

| load, nodes | result | p99, s (samples) | acknowledgement p99, ms | last late alert, s | median node: % of a core, MB |
| --- | --- | --- | --- | --- | --- |
| reference, 200 | passes | 2.2 (1,297) | 22 | 8.4 | 0.94, 35 |
| reference, 1,000 | passes | 1.0 (384) | 35 | 5.2 | 1.30, 39 |
| reference, 1,000 behind firewalls | passes | 0.7 (370) | 19 | 4.6 | 1.10, 36 |
| production, 200 | **fails P3 and P6** | 1.3 (1,245) | 43 | **44** | 1.37, 43 |
| production, 1,000, with `--rate 167 --batch-ms 500` | **fails P3** | 1.9 (437) | 55 | 20 | 1.72, 44 |

- The fleet behind firewalls has five vessels of 50, three ports of 200 with `inbound_nodes = 3`, and a plant of 150 with 0.
  Its median open node used 7.7% of a core and sent 2.8 Mbit/s; the maxima were 10.8% and 4.7 Mbit/s.
- P3: the check of that build flagged 8 of 3,152 alerts, and 1 of 1,412. It counted the sources that a console adds when it
  [completes a proof](../../docs/guarantees.md#p3-no-stale-view), which explained all 11 flags of a rerun. Today's check reads the deciders' verdicts, and passes at 200 nodes.
- P6: 107 of 1,885 late alerts took 30 to 44 s. All needed a vessel's evidence. The check adds no time for the backlog.
- At its full rate and with these faults, the production load of 1,000 nodes saturates 32 cores. Detection p99 is then 30 s,
  and acknowledgement p99 2.7 s.
- So does a burst of 10% matches during a cut, on the reference load. On a build of 0.3.1 (afd0866), acknowledgement p99 was then 1.4 to 3.8 s, against 1.3 to 2.1 s
  on 0.2.3, in [three alternating runs](../bugs/detection/N23-acknowledgements-in-a-burst.md).

## A node's latency and overload

`hmesh bench ingest latency overload`, with 20 rules, on 8 cores and a build that precedes release 0.2.0. The load is open-loop for 20 s, and latency counts from when a request was due. One run each.

| load | acknowledged events/s | refused | p50 | p99 | samples |
| --- | --- | --- | --- | --- | --- |
| idle: one matching event a request | 50 | none | 3.16 ms | 8.50 ms | 1,000 |
| (append and fdatasync alone, meanwhile) | | | 0.51 ms | 4.36 ms | 833 |
| 20 times the usual rate, 33 a request | 6,656 | none | 1.64 ms | 8.68 ms | 4,037 |
| 5.0 million events/s, 10,000 a request | 3.6 million | 30%, with 429 | 53 ms | 84 ms | 7,123 |

The last row is twice the capacity that was measured just before, and repeats 2 million distinct events. Resident memory
peaked at 147 MiB, and a peer saw the node alive throughout.

## The dense fleet on 0.3.3

5,999 nodes in 55 sites ran on 120 virtual machines with 562 cores in all and a 1,500-byte MTU, laid out as in
[Several machines](../../docs/local-cluster.md#several-machines). Each port had three open nodes, and the plants only dialled out. The machines shared their hosts and tunnelled their traffic, so speeds
vary between runs. The disks started empty. The build was a development build of 0.3.3 without LTO, and without its last fixes of previews and failovers.

The load was `hmesh load run all --workload production --match-percent 10 --vessel-match-percent 3 --attack-rate 10 --duration-s 220 --cut-s 180 --seed 47`: a scanner on every node, a cut
of a third of the nodes with a replay after the heal, churn of 5% a minute, and a crash of the console.

**The fleet accepts this load, but does not decide its alerts in time** ([N241](../bugs/detection/N241-open-nodes-saturate-in-the-dense-fleet.md)).

| | result |
| --- | --- |
| events/s acknowledged; matching | 2.02 million; 48 million in all |
| episodes; not listed 180 s after the load, false, duplicate | 62,063; **27,686**, 0, 0 |
| listed alerts: p50, p99, s (samples) | 0.67, **43** (6,852) |
| planted in a shore site | 0.35, **110** (233) |
| across shore sites | 2.5, **175** (149) |
| in a vessel | 1.2, **76** (260) |
| across a satellite | 4.4, **215** (156) |
| acknowledgement p50, p99, ms | 4, **743** |
| median leaf: % of a core, MB of heap | 1.4, 10 |
| median open node: % of a core, Mbit/s sent | **68**, 25 |

The latencies omit the alerts that were not listed, so the true ones are higher. The fleet was still working when the run ended, with most open nodes at a full core.
In a new fleet every busy address crosses `noisy_address` once, so this load has 280 episodes a second. The whole fleet has not been run at 1% matching since [release 0.3.0](earlier-fleet-figures.md#the-whole-fleet).

## Leaves against 0.2.3

Release 0.2.3 and development builds of 0.3 with [leaves](../../docs/architecture.md#holders-and-leaves) ran alternately, three times each, on an idle machine of 32 cores. Both lacked LTO.
No run had a missed, false or duplicate alert. The median node of 0.3 is a leaf. The journal has [each run](where-the-time-goes.md#after-leaves),
and [those of 0.3.1](where-the-time-goes.md#031-against-023).

### A heal of 1,000 nodes

`hmesh bench heal --topology 1000 --duration-s 45 --seed 29`, with the reference load, and `--executable` for the old release:

| | 0.2.3 | 0.3.2 |
| --- | --- | --- |
| slowest detection, ms | 470–704 | 488–538 |
| detection p50 ashore, ms | 92 | **114** |
| acknowledgement p99, ms | 28–30 | 9–10 |
| median node: % of a core; MB of heap; kbit/s sent | 1.09–1.16; 10.5; 51–54 | 0.61–0.64; 4.0; 13–14 |
| busiest node, % of a core | 12.6–14.6 | **16.6–18.4** |
| after the heal: membership whole, s | 1.7–2.9 | 0.8–1.2 |
| last late alert, s | 3.2–18.5 | 1.0–6.5 |

### A port at 10% matching

`hmesh bench steady --workload production --topology FILE --match-percent 10 --duration-s 20 --attack-rate 10 --seed 31`, with one port of 250 nodes and three plants of 5.
Release 0.2.3 saturated the host, so its column measures that.

| | 0.2.3 | 0.3.2 |
| --- | --- | --- |
| detection p99, s | 18.0–24.3 | 0.39–0.53 |
| acknowledgement p99, ms | 12,000–22,000 | 15–23 |
| median node, % of a core | 7.7–8.7 | 1.60–1.65 |
| bytes to other sites for each observation; the goal is 60 | 89–151 | **199–262** |

### 200 nodes with faults

`hmesh bench all --workload production --topology 200 --match-percent 10 --vessel-match-percent 3 --duration-s 50 --attack-rate 10 --seed 23`, with about 210 samples in each run.
This is a development build of 0.3.3, whose uplink was fixed with the help of this command's traces.

| | 0.2.3 | 0.3.3 |
| --- | --- | --- |
| detection p50, ms | 121–125 | **138–150** |
| detection p99; slowest, s | 6.0–7.3; 6.9–15.5 | **4.1–4.5**; 8.1–8.6 |
| acknowledgement p99, ms | 21–23 | 8–42 |
| median node, % of a core | 3.96–4.06 | 1.08–1.36 |
| busiest node, % of a core | 27–30 | 19–23 |
| bytes to other sites for each observation | 369–408 | **293–306** |
| last late alert, s | 5.3–7.0 | 4.5–6.1 |

An earlier series gave 3.3 to 6.5 s for the p99 of 0.2.3, so the two releases are not far apart.
