# Where the time goes

## The question

One machine of 32 cores is saturated by 1,000 nodes of the production load at 1% matching, and by less than one port of 250 at 10%.
It cannot show a ring of 250 owners with feeds from 55 sites, nor whether a slow heal is the design's fault or the host's. So:

1. With all 6,000 nodes on separate machines, which part of an alert's latency is above the links' delay, and which machines finish a heal last?
2. At the target's matching share (10% ashore, 3% at sea), what saturates first?

The smallest layout that can answer both has 50 nodes on each of 120 machines: 2 cores for a vessel, and 8 for a part of a shore site.

## Method

Commit 441c9ab, on 720 cores of AMD EPYC virtual machines with a 1,500-byte MTU. They shared their hosts and tunnelled their traffic, so
speeds vary between machines and runs. Links between sites were emulated: 40 ms round trip ashore; 700 ms, 512 kbit/s and 1% loss at sea. The disks started empty,
so **neither run shows the cost of age**. Each column is one run of `hmesh load run all --workload production --attack-rate 10 --seed 7`: a
scanner, churn of 5% a minute, a crash of the console, and a cut of 2,000 nodes. `perf` sampled every machine for 15 s before the cut and after the heal.

| | 1% matching | dense: 10% ashore, 3% at sea | limit |
| --- | --- | --- | --- |
| load; cut, s | 360; 180 | 150; 50 | |
| events/s acknowledged, of 2 million | 1.98 million | 1.40 million | |
| episodes; missed, false, duplicate | 21,411; 0, 0, 0 | 44,004; **25,202 not listed** 200 s after the load, **23**, 0 | |
| **requests: p50, p90, p99** | | | |
| acknowledgement, ms | 4, 19, 117 | 24, 2,580, 35,600 | 0.4: one sync |
| alert in a shore site, ms | 85, 173, 875 | 90,000, 237,000, 288,000 | 20: one crossing to the console |
| across shore sites | 246, 503, 2,129 | 9,600, 317,000, 328,000 (19 samples) | 40: to the owner, then to the console |
| in a vessel | 470, 604, 1,973 | 10,700, 124,000, 280,000 | 350: one satellite crossing |
| across a satellite | 523, 882, 10,719 | 175,000, 295,000, 335,000 | 370 |
| all | 369, 572, 1,973 | 16,100, 289,000, 317,000 | |
| stages ashore, p50 and p99: decided; stored; read | 148, 834; 41, 223; 6, 74 | 10,900, 316,000; 1,170, 156,000; 24, 1,615 | 20; 20; 0 |
| stages with a vessel | 24, 2,323; 419, 1,200; 6, 67 | 53, 287,000; 4,300, 302,000; 63, 1,088 | 350 in all |
| **phases: half of the machines, 90%, the last, s** | | | |
| start, until every node sees its site | 5.2, 7.3, 8.7 | 5.5, 10.5, 32 | |
| last acknowledgement, after the load | 0.4, 3.4, 5.9 | 12, 53, 67 (20 senders gave up) | 0 |
| membership whole, after the heal | 0, 0.4, 14 | 2.8, 19, 53 | 0.002: one round trip |
| late alerts, after the heal, by the decider's machine | 34, 91, 105 | 227, 254, unfinished | 11; 9 |
| **% of core time: before the cut; after the heal** | | | |
| computing (user) | 19; 27 | 63; 70 | 0.3; 0.7 |
| kernel: system calls, scheduling and packets | 12; 14 | 16; 19 | |
| waiting for the disk | 1.6; 1.9 | 0.8; 0.2 | |
| withheld by the host | 15; 15 | 9; 7 | |
| idle: waiting for events | 52; 42 | 11; 4 | |
| threads waiting for a core, per 100 cores | 38; 67 | 233; 347 | |
| **% of the shore machines' busy samples, same periods** | | | |
| engine and index | 11; 12 | 26; 21 | |
| signatures, hashes and the log store | 9; 11 | 13; 17 | |
| allocation, copying and collections | 10; 12 | 16; 18 | |
| sending: replication, QUIC, the kernel's network code, the tunnel | 19; 17 | 10; 12 | |
| the kernel's other code: wake-ups, interrupts, page faults | 31; 29 | 16; 16 | |
| parsing, matching and HTTP | 4; 4 | 3; 2 | |
| ring, decider and proofs | 0.8; 0.8 | 0.7; 0.6 | |

Samples were classed by their function's name, so inlined and generic code is in the remainder. The limits are arithmetic. The heal's is the time that
a vessel's backlog needs on its link, at 24 bytes an observation. That of computing takes 0.5 µs for each line, 10 µs for each match, and 2 µs at each of eight holders:
2 and 5 cores, where the nodes used 183 and 477 before the cut.

## Why the last ones were last

- **At 1%, the tail is the heal, on a few nodes.** The fleet was 42% idle after it, and only 46 threads of the shore machines used over 40% of a core. The
  last machine to see its whole site held the open nodes of a split port, which used 48 to 56% of a core each;
  their largest class of samples in the program was signatures and hashes. The last late alert was decided on a machine whose host withheld 50% of its time (the
  median shore machine lost 10% then, and the worst 61%). So one cause is more work on the servers, and one is a slow machine that kept its roles.
  218 alerts took over 30 s. The wait inside each was not traced, because the deciders did not log at debug level.
- **In the dense fleet, every shore machine was busy.** Each of 250 nodes of a port indexes all of its 8,300 observations a second. The median machine was 92% busy after the heal,
  and the shore was still 70% busy 200 s after the load. These latencies measure the hosts, at 0.16 cores a node. The run ended before it could show whether every episode arrives in the end.
- **Saturation gave wrong answers.** All 23 false alerts were decided from one node's events and another's copy, while replication lagged
  ([N30](../bugs/detection/N30-copy-during-replication-lag.md)). Acknowledgements did not slow down enough to prevent that lag: only 0.06% of the requests were refused.

## What follows

The machines were busy with work that every node repeats, so each must get less to do. Parsing is 3 to 4% ashore and deciding under 1%, so neither is the first thing to speed up.

1. Only a site's holders should store and index its evidence. That removes most of the engine, signature, allocation and sending rows on 98% of a port's nodes.
2. The servers then remain, and they are the tail already: index an observation once for each entity, and send summaries instead of facts to the ring.
3. Move roles away from a node that is slow but alive.
4. What is left on the other nodes is wake-ups, the largest row at 1%.

A wrong guess: that 0.16 cores a node would nearly carry the dense load. The estimate left out the tunnel and the time that the hosts withheld.

## After postings, entity records and cheaper signatures

200 nodes on one machine, at 10% matching ashore and 3% at sea, with the faults above. The [next section](#031-against-023) has the command and the totals. Each cell is the median of three runs.

| stage: p50, p99, ms | 0.2.3 | 0.3.1 (9e0be72f) | limit |
| --- | --- | --- | --- |
| ashore: decided | 35, 3,729 | 43, 3,753 | 20 |
| stored | 27, 54 | 26, 55 | 20 |
| read | 5, 35 | 5, 13 | 0 |
| with a vessel: decided | 3, 6,178 | 9, 5,355 | 350 in all |
| stored | 436, 1,357 | 424, 1,203 | |
| read | 6, 48 | 5, 36 | |
| the machine's CPU time for a run, with the load generator, s | 771 | 711 | |

The engine's own cost fell to a third ([entity records](../design/entity-records.md)), but the median node's fell by only 14%. Every node still receives, checks and stores its whole site, and most of that
is packets and wake-ups ([cost of a holder](../design/cost-of-a-holder.md)). So leaves remain the first step. The tail is unchanged, and lies before the decision. It was not traced.
Two of the three runs of 0.2.3 waited much longer for the hypervisor's CPUs than their counterparts, which favours 0.3.1.

## 0.3.1 against 0.2.3

`hmesh bench all --workload production --topology 200 --match-percent 10 --vessel-match-percent 3 --duration-s 50 --attack-rate 10 --seed 23`, with `--executable` for the old release, on
32 AMD EPYC cores with nothing else to do. Both builds lacked LTO, and ran alternately, three times each, from empty disks. No run had a missed, false or duplicate alert among 993.
The third run of each failed its check, which allows a p99 of 5 s.

| | 0.2.3 | 0.3.1 (9e0be72f) |
| --- | --- | --- |
| detection p50, ms (about 210 samples) | 120, 123, 141 | 125, 135, 130 |
| detection p99, ms; the slowest involve a vessel, after the heal | **2,435, 4,900, 7,050** | **3,230, 4,874, 6,002** |
| acknowledgement p99, ms | 46, 34, 37 | 27, 21, 28 |
| median node, % of a core | 5.5, 4.9, 5.0 | 4.3, 3.8, 4.4 |
| busiest node, % of a core | 41, 41, 40 | 32, 26, 31 |
| median node, MB | 37, 37, 37 | 43, 43, 44 |
| last late alert, s | 7.9, 5.3, 9.3 | 5.5, 7.8, 9.8 |

**With 1,000 nodes on those cores, 0.3.1 is slower** ([N72](../bugs/network/N72-slower-heal-of-a-thousand-nodes.md)). The command was `hmesh bench heal --topology 1000 --duration-s 45 --seed 29`, with the reference load.
Five runs passed their check, and the first of 0.3.1 failed it by its p99.

| | 0.2.3 | 0.3.1 (e54687dd) |
| --- | --- | --- |
| slowest of 91 detections, ms | 600, 502, 1,063 | **6,020**, 1,453, **2,582** |
| acknowledgement p99, ms | 29, 31, **299** | **2,591, 949, 403** |
| median node, % of a core | 1.18, 1.16, 1.23 | 1.66, 1.77, 1.57 |
| median node: MB; kbit/s sent | 33; 52 to 54 | 41 to 42; 98 to 100 |
| after the heal: membership whole, s | 2.7, 2.1, 2.1 | 9.3, 8.9, 7.7 |
| last late alert, s | 6.0, 2.9, 6.7 | 9.0, 6.7, 6.5 |

## After leaves

Release 0.2.3 and development builds of 0.3.2 with leaves ran alternately, three times each, on an idle machine of 32 cores, without LTO. No run had a missed, false or duplicate alert.
A list has one value for each run, and a range covers the three. The median node of 0.3.2 is a leaf.

`hmesh bench heal --topology 1000 --duration-s 45 --seed 29`:

| | 0.2.3 | 0.3.2 |
| --- | --- | --- |
| median node, % of a core | 1.16, 1.09, 1.09 | 0.64, 0.61, 0.64 |
| median node: MB of heap; kbit/s sent | 10.5; 51 to 54 | 4.0; 13 to 14 |
| busiest node, % of a core | 12.6 to 14.6 | **16.6 to 18.4** |
| acknowledgement p99, ms | 28 to 30 | 9 to 10 |
| slowest detection, ms | 470, 563, 704 | 488, 497, 538 |
| detection p50 ashore, ms | 92 | **114** |
| membership whole, s | 2.9, 2.1, 1.7 | 1.2, 0.8, 1.0 |
| last late alert, s | 3.2, 18.5, 3.2 | 1.5, 1.0, 6.5 |

`hmesh bench steady` with the production load on one port of 250 nodes and three plants of 5: 10% matching, 20 s, attack rate 10, seed 31. Release 0.2.3 saturated the host, so its bytes are not comparable.

| | 0.2.3 | 0.3.2 |
| --- | --- | --- |
| detection p99, s | 24.3, 18.0, 24.3 | 0.46, 0.39, 0.53 |
| detection p50, ms | | 73 to 87 |
| stages, p50, ms: decided; stored; read | | 38 to 46; 28 to 33; 4 to 6 |
| acknowledgement p99 | 12 to 22 s | 15 to 23 ms |
| median node, % of a core | 8.5, 8.7, 7.7 | 1.65, 1.65, 1.60 |
| median node, MB of heap | | 7.3 |
| busiest holder, % of a core | | 54 to 55 |
| bytes to other sites for each observation; the goal is 60 | 89 to 151 | **199, 204, 262** |

`hmesh bench all` with the production load on 200 nodes: 10% matching ashore and 3% on vessels, seed 23. The build had no previews.

| | 0.2.3 | 0.3.2 |
| --- | --- | --- |
| detection p99, s | 6.5, 3.3, 4.0 | **4.9, 9.6, 10.4** |
| median node, % of a core | 4.7, 5.5, 4.9 | 1.48, 1.46, 1.12 |
| busiest node, % of a core | 35 to 38 | 23 to 32 |
| bytes to other sites for each observation | 342 to 376 | **275 to 290** |
| last late alert, s | 7.4, 7.5, 8.8 | 4.7, 6.5, 6.4 |

The p99 is a regression, in the alerts that cross a satellite link. It was [traced later](../design/uplink-after-a-heal.md). Two runs of 0.3.2 fail the check of 5 s.

These were measured only on 0.3.2:

| | result |
| --- | --- |
| a leaf in a site of 50, 1% matching | 0.75 to 0.80% of a core, 6.4 MB |
| a leaf in a site of 1,000, 1% matching | 1.16%, 8.7 MB, in the one run of three that finished |
| a rolling restart, on a loaded host | p99 1.4 s in one run; 22.9 s in one of three later runs |
| a new ring owner, one run on a loaded host | 461,000 records in 23 s |

The 6,000 nodes were not run again, and a leaf's disk use was not measured.
