# The figures of release 0.1

This was the performance page of release 0.1 (489a4a4). The tag `baseline`, which a clone lacks, is commit 3557173.

All figures come from real processes under the [reference load](../../docs/local-cluster.md#the-load): 333 events/s a node, 1%
matching. Satellite links are emulated at 700 ms, 512 kbit/s and 1% loss. An oracle checks every alert. Detection
latency runs from the last necessary acknowledgement until the alert is read at the console. Each figure is one run
unless a range is given; with under 100 samples, p99 is the maximum. See also [ingest](../../docs/performance.md#ingest) and the
[uplink](earlier-uplink-figures.md).

## The whole fleet

6,000 nodes in 55 sites ran on 48 virtual machines of 8 cores, with a 1,500-byte MTU, laid out as in
[Several machines](../../docs/local-cluster.md#several-machines). The machines shared their hosts and tunnelled their traffic,
so speeds vary between runs. The run is from commit 299f806, which precedes the current handling of backlogs in a site.

The load was `hmesh load run all --duration-s 420 --cut-s 300 --attack-rate 10`: 2.01 million events/s, a scanner on every
node, a cut of 2,000 nodes for five minutes with a replay after the heal, churn of 5% a minute, and a crash of the console.
Of 4,444 episodes none was missed; no alert was false or duplicate, and no request was refused. Every sample was completed
within 10 s of a fault.

| | result | goal |
| --- | --- | --- |
| p99 in a shore site, ms (samples) | 257 (603) | 2,500 |
| across shore sites | 1,086 (443) | 2,500 |
| in a vessel | 1,353 (815) | 3,500 |
| across a satellite | 2,390 (627) | 3,500 |
| acknowledgement p99, ms | 28 | 250 |
| median node: % of a core, MB | **1.27**, 32 | 1, 32 |
| busiest node | 16, 84 | 25, 512 |
| packets under the scanner | 1.13 × | 1.25 × |
| after the heal: membership whole, waiting verdicts | 8.4 s, 7.3 s | 15 s, 10 s |
| after the heal: live p99, last late alert | 4.3 s, **63 s** | 5 s, 30 s |

Missed goals are bold. 17 late alerts took over 30 s, which breaks the [deadline of P6](../../docs/guarantees.md#p6-complete). The run also
listed 14 alerts that the guarantees permit without requiring. In smaller runs, most such alerts are real attacks with an
unacknowledged event.

Without faults (`steady --duration-s 100`, at commit b46f0ce on 75 machines), the four p99s were 131, 284, 1,191 and
1,868 ms, from about 240 samples each, against goals of 1 s ashore and 2 s at sea.

The [simulator's](../../docs/simulator.md) `fleet` scenario has that size too, but no background load and no model of the CPU.
One **simulated** seed, at commit ed4f4bf with the current handling of backlogs, broke no promise in 1,139 episodes. Its p99 was 1.0 s in a
site (480 samples), 0.1 s ashore (53) and 1.2 s over a satellite (155).

## The heal of a split site

Those 17 alerts had evidence in a 333-node site that the cut had split. This run repeats that with 749 nodes on six such machines:
one site of 333, 14 ports of 22 and six vessels of 18. The load is the same, with `--attack-rate 3 --cut-machines 1,4 --seed 7`.
Both versions listed all 1,285 episodes, with no false or duplicate alert.

| | 299f806 | f27c759 |
| --- | --- | --- |
| last late alert | 28.5 s | 7.0 s |
| last waiting verdict | 2.7 s | 2.1 s |
| detection p99 (761 samples) | 1.2 s | 1.2 s |
| acknowledgement p99 | 86 ms | 17 ms |

## One machine

32 AMD EPYC cores and one ext4 disk. No run had a missed, false or duplicate alert. With 1,000 nodes, the launcher sets
[`shared_host`](../../docs/configuration.md#settings). At 10% matching they use about three quarters of the CPU and write 300 MB/s, so results
vary with the hypervisor's other work. A star marks runs in which it withheld 2 to 4% of the CPU time.

| `hmesh bench …` | result |
| --- | --- |
| `steady --topology 1000 --duration-s 40`, three runs | p99 1.2–1.3 s (about 155 samples); acknowledgement p99 10–11 ms; median node 0.68% of a core and 24 MB |
| the same with `--rate 2000`, three runs | 1.99 million events/s; p99 1.8–1.9 s (180), **2.0–2.9 s** over a satellite (28–45); acknowledgement p99 17 ms |
| `steady --topology 1000 --duration-s 60 --match-percent 10`, three runs | p99 1.8–2.0 s (300), **2.4–3.5 s** over a satellite (48–58); acknowledgement p99 27–54 ms; median node 1.9% and 33 MB |
| that load for 180 s † | p99 2.0 s (916); acknowledgement p99 60 ms |
| for 280 s, which nearly fills the disk * | p99 3.4 s (1,432); **acknowledgement p99 4.1 s** |
| for 180 s without `shared_host` * | p99 3.5 s (922); **acknowledgement p99 1.9 s** |
| `promises --topology 1000 --duration-s 600` | passes; p99 1.7 s (1,498), 0.8 s in a shore site (346) and 2.4 s over a satellite (385); acknowledgement p99 17 ms; membership whole in 3.1 s; waiting verdicts in 1.4 s; last late alert in 8.3 s; median node **1.24% and 34 MB** |
| `promises --topology 200 --duration-s 600` | passes; p99 2.7 s (1,306), maximum 8.7 s; acknowledgement p99 11 ms |
| `scanner --duration-s 130 --scanner-rate 1`, `10` (200 nodes) † | packets 1.05, 0.95 × background; other entities' p99 1.08, 0.99 × that of about 90 earlier samples |
| `scanner --duration-s 300 --attack-rate 10 --scanner-rate 100` † | packets 1.01 ×; other entities' p99 1.8 s (2,385), or 0.95 × |
| `scanner --duration-s 130 --scanner-count 20` † | packets 1.17 ×; other entities' p99 1.3 s (412) |
| `heal --duration-s 420 --cut-s 300` † | membership whole in 2.0 s; waiting verdicts in 1.3 s; live p99 2.1 s (208) |
| `churn --duration-s 150` (5% a minute) † | p99 1.8 s (529) |

† At an earlier commit.

Three alternating runs of each version:

| | tag `baseline` | before batching outside the core |
| --- | --- | --- |
| `steady --topology 200 --duration-s 40`: p99, s (150 samples) | 1.3–1.5 | 1.3 |
| p99 in a site, ms | 161–187 | 102–124 |
| median CPU, % of a core | 0.78–0.87 | 0.63–0.65 |
| busiest CPU, % of a core | 3.7–4.2 | 3.0–3.3 |

On 1,000 nodes, `baseline` did not finish `steady --duration-s 40` within 150 s, in three runs.

In sites of 50, with `--attack-rate` proportional to the fleet, the median node uses 0.50 to 0.57% of a core in a fleet of 100,
0.53 to 0.57% in one of 300 and 0.54 to 0.60% in one of 1,000, and 19 MB in each (three runs each †).

## Sizing

CPU, memory and traffic are from the whole fleet without faults (b46f0ce), except the first row, which is from 1,000 nodes in
sites of 50. Memory includes up to 18 MB of shared executable pages.

| node | CPU, % of a core | memory, MB | sent, kbit/s | disk a day (computed) |
| --- | --- | --- | --- | --- |
| median in a site of 50 | 0.6 | 18 | 14 | 0.4 GB |
| median of the fleet | 1.1 | 27 | 36 | 2.1 GB in a site of 250 |
| busiest (a delegate) | 17 | 46 | 5,000 | its site's, each mirrored site's, and 0.3 GB for the ring |
| console, at 10 alerts/s | 19 | 80 | | 6 KB an alert |

A contribution takes 17 bytes in the logs and 13 in the index. The default 21 days of a 250-node site therefore need
about 47 GB; give shore delegates a larger `mesh.disk_budget_mib` than the default 64 GiB. With a full 24-hour timespan
of such a site (75 million contributions), the correlation engine ran in a 25 to 53 MB process
(`cargo run --release -p hmesh-store --example correlation_benchmark -- --hours 25 --timespan-hours 24`).

## Roofline

A node outside the core of a 250-node site, from measured unit costs:

| work | rate | unit cost | % of a core |
| --- | --- | --- | --- |
| requests, parsing, signing and syncing, with idle timers | 10/s | | 0.67 |
| QUIC messages | 15/s | 330 µs | 0.50 |
| merging the site's contributions | 833/s | 0.8 µs | 0.07 |
| checking heads, in batches | 30/s | about 35 µs | 0.10 |
| total | | | 1.3 |

Nearly all of it is the fixed cost of wake-ups, system calls and cold caches; parsing and matching the events takes
0.01%. Fewer, larger requests are the most direct saving. Over a satellite the floor is 350 ms, and one lost packet
adds about 730 ms, which sets the p99.
