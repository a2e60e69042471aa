# The dense fleet, from 0.3.3 to 0.3.5

## Questions that need many machines

One machine of 32 cores holds 4 of the 15 shore sites. An owner's work grows with the number of sites that feed it, and a hot key is decided once in
each site, so a slice understates both.

1. Does 0.3.4, with its windows and its rule for roles, still collapse at 55 sites? Where does an open node's time go then?
2. Do the changes that follow from that profile meet the goals, at the dense rate, at twice that rate, and with history?

## Method

A holder's load follows its site's matching rate, not its node count. So all 55 sites ran with a tenth of their nodes at ten times the matching share: 575 nodes and
161,000 matches a second. They had 23 virtual machines with a 1,500-byte MTU: 8 cores for the console and for each shore site, and 3 for five or six vessels. The disks started
empty, and the builds had frame pointers and no LTO. The machines shared their hosts, which withheld 8 to 15% of the CPU time. Each column is one run.

The limit, by arithmetic: an open node handles about 17,000 observations a second, of its own site and of those that it mirrors. At 2 µs each that is 3.4% of a core.
An episode needs one verdict and at most one watch. The links need 0.02 to 0.04 s ashore, and 0.35 s by satellite.

## Before: 0.3.3 and 0.3.4

An independent test measured 0.3.3, with 144 cores. All runs used the same seeds: 81 without faults, for 150 s; and 47 with a scanner, churn and a cut from 20 to 200 s of 220.

| | 0.3.3, no fault | 0.3.4, no fault | 0.3.3, faults | 0.3.4, faults |
| --- | --- | --- | --- | --- |
| episodes; missed, false, duplicate | 41,983; 0 | 41,983; 0 | 58,128; 0 | not checked |
| detection p50, p90, p99, s | 4.6, 30, 52 | 0.33, 0.66, 1.2 | 0.46, 1.2, 383 | |
| stages ashore, p99, s: decided, stored, read | | 0.75, 0.26, 0.30 | | |
| late alerts after the heal: half of the machines, 90%, the last, s | | | 48, 721, 775 | the last at about 100 |
| acknowledgement p99, s | 31 | 0.088 | 28 | |
| slow nodes; congested sites declared | 166; 5 | 0; 0 | 396; 136 | 3; 0 |
| verdicts; watches, for each episode | 4.2; 9.8 | 1.8; 3.1 | 8.5; 93 | 3.3; 34 |
| watched facts; summary records, millions | 65; 92 | 7; 27 | 570; 242 | 160; 93 |
| sent between sites, GB | 17.7 | 6.9 | 83 | 24 |
| open node, median and highest % of a core | 55, 75 | 42, 69 | 55, 76 | about 30 nodes over 70 |
| console, % of a core | 86 | 116 | 71 | |
| % of core time: computing, kernel, disk, withheld, idle | 38, 14, 5, 11, 33 | 29, 14, 5, 8, 45 | 61, 12, 2, 10, 16 after the heal | |

I returned the machines before I noticed that the console's record of the last run had not been copied. So that column has only the nodes' counters, divided by
0.3.3's number of episodes, and the time at which the console's client saw no further alert.

The overload fixes of 0.3.4 removed the collapse without faults. With them, the ring still made its own work: from 60 to 70 s the fleet's watches rose from 29,000 to 782,000.

| % of the busiest node of each port, no fault | 0.3.3 without its feedback loops | 0.3.4 |
| --- | --- | --- |
| receiving and indexing entries | 31 | 20 |
| QUIC, the socket and flushes of links | 24 | 20 |
| summaries and watches | 16 | 18 |
| building proofs | 9 | 11 |
| checking proofs; deciding | 6; 6 | 3; 3 |

The two columns were classified separately, so their rows are not exactly comparable. In both, 97% of the node's time is on one thread.

## After each group of changes

The first build, 9d5a2dda, has the allocator, the faster derivation and inserts, the transport thread, the cached totals, the first fix of previews' defaults, and the attestations. The second, 9a01ecf9, adds
the checks of samples, the quicker choice of holders after a heal, the dictionaries, the console's changes and the longer repeat filter. It also postponed [a new mirror's history](../design/mirror-history.md), and limited
speculative watches (V146); both were removed later. Each run has a new seed, so the cut takes other sites.

| | first, no fault | first, faults | second, faults | limit |
| --- | --- | --- | --- | --- |
| episodes; missed, false, duplicate | 42,001; 0 | 58,586; 0 | 58,575; 0 | |
| detection p50, p90, p99, s (samples) | 0.21, 0.50, 1.02 (42,001) | 0.48, 1.6, 3.8 (11,541) | 0.45, 0.60, 1.31 (10,644) | 0.04; 0.37 at sea |
| planted: in a site; across sites; across a satellite, p99 | 0.34; 0.62; 1.5 | 6.7; 17; 8.7 | 2.2; 3.2; 13 | |
| in the minute after the heal, p90 and the slowest (about 100 samples) | | 8.5, 30 | 3.1, 14 | |
| acknowledgement p50, p99, ms | 5, 96 | 5, 1,971 | 5, 110 | 0.4 |
| last acknowledgement after the load: half of the machines, 90%, the last, s | | 1.3, 20, 31 | 0.1, 2.0, 7.0 | 0 |
| late alerts after the heal, likewise | | 47, 52, 54 | 29, 44, 46 | |
| verdicts; watches, for each episode | 1.7; 3.1 | 3.0; 8.7 | 2.2; 5.1 | 1; 1 |
| watched facts; summary records, millions | 7; 27 | 58; 80 | 19; 62 | |
| bytes to other sites for each observation, during the load | 215 | 312 | 200 | 50 |
| protocol thread of the busiest; the tenth busiest node, % | 50; 31 | 48 to 96; 38 to 54 | 40 to 80; 27 to 32 | 3.4 |
| console, % of a core | 90 | 75 | 66 | |
| % of core time during the cut: computing, kernel, disk, withheld, idle | | 27, 13, 5, 9, 45 | 23, 12, 5, 5, 56 | |
| the same after the heal | | 49, 16, 3, 7, 25 | 47, 18, 4, 6, 26 | |

The last machines are last because they have more work: after the heal three of them were 83 to 94% busy. Their nodes then index the other side's backlog, take the replay, and prove 9,000 late episodes.

### What stands in the way

| goal | the measurement | what it would take |
| --- | --- | --- |
| a protocol thread at 25% | The profile of the second build is flat. Of a busy port node's samples: new entries 19%, backlog 10%, proofs 6%, link flushes 6%, decisions 6%, pages 4%, summaries at the owner 3%, and the transport thread 21% | a thread for each mirrored site, or spreading mirrors by load: the busiest open node has 1.6 times the median's work |
| late alerts within 30 s | 27 nodes are above 70% of a core 20 s after the heal. Proofs are then 13% of their samples, and the backlog 11% | fewer or cheaper proofs for each late episode, and indexing off the protocol thread |
| the console at 30% | SQLite 37% of its samples, checks of verdicts 13%, the transport 17% | see [its entry](../design/console-throughput.md) |
| 1.3 verdicts | [a site crosses after the ring](../design/second-verdicts.md), and P2 requires its own verdict | a change of that promise |
| 120 B | [a witness of 17 kB is checked twice](../design/cost-of-proofs.md), and there are still 1.1 summary records for each observation | smaller proofs, which are a new stored format |
| 1 s by satellite | at sea the stage "stored" has a p50 of 0.47 s and a p99 of 1.25 s | the difference is about one round trip, which suggests lost packets. Not traced |

## The last build

7adae3f2 has neither the postponed history nor the limit on speculative watches. Only the fix of V153 followed it. The manual's table is from these two runs, with seeds 1481 and 1447.

| | no fault | faults |
| --- | --- | --- |
| episodes; missed, false, duplicate | 41,920; 0 | 58,509; 0 |
| detection p50, p90, p99, s (samples) | 0.20, 0.51, 1.06 (41,920) | 0.28, 0.58, 1.61 (11,453) |
| stages ashore, p99, s: decided, stored, read | 0.32, 0.10, 0.03 | |
| late alerts after the heal: half of the machines, 90%, the last, s | | 29, 37, 37 |
| last acknowledgement after the load, likewise | 0.1, 0.1, 0.2 | 0.3, 5.2, 8.7 |
| bytes to other sites for each observation, during the load | 160 | 212 |
| % of core time: computing, kernel, disk, withheld, idle | 22, 12, 4, 4, 58 | 22, 11, 4, 5, 57 during the cut; 46, 17, 3, 3, 31 after it |

From 140 to 180 s one protocol thread was at 92 to 99%, and four nodes declared themselves slow. That was not traced.

## Twice the rate, and history

Both runs used the second build, without faults, for 120 s. The history was `--aged-millions 20 --continuing-keys 10000`, with the machines' clocks set so that the weekly windows ended after 60 s.
That is two minutes' worth of the dense load, spread over 20 days. It is not the 290 billion events of three weeks at the full rate.

| | 322,000 matches a second | history, before the boundary | after it |
| --- | --- | --- | --- |
| episodes; missed, false, duplicate | 62,491; 0 | 130,691 with those of the history; 0 | |
| detection p50, p99, s | 0.29, 1.54 | 0.21 to 0.27, 0.6 to 1.4 for each 12 s | up to 33, 64 |
| acknowledgement p99, s | 0.067 | 2.8 for the whole run | |
| busiest protocol thread; console, % | 82; 88 | 50; 82 | 98; 158 |

Nothing broke at twice the rate. The boundary is [V160](../bugs/detection/V160-window-boundary-delays-alerts.md). The median open node was not the limit in the first run: one port's node was, at 100% with its transport.

## The question for the whole fleet

The smaller fleet met the goal of 2 s with faults. It has a tenth of the leaves, 45 delegates instead of 250, and none of the lines that match nothing. Does the whole fleet, on the
smallest layout that gives each holder a core (120 machines, 562 cores), still list every episode within the goal?

No. It lists every episode, which 0.3.3 had not done three minutes after the load, but its p99 is 21 s. The build was 7adae3f2, and the seed 1347. A first attempt was void: I had laid it out
with `--whole-sites`, which put ports of 250 on machines of two cores.

| | 0.3.3 | 0.3.5 |
| --- | --- | --- |
| episodes; not listed, false, duplicate | 62,063; 27,686, 0, 0 | 62,058; 0, 0, 0 |
| detection p50, p90, p99, s | p50 0.67 and p99 43, of those listed | 0.30, 0.82, 21 (7,823 samples) |
| planted: in a site; across sites; across a satellite, p99 | 110; 175; 215 of those listed | 107; 130; 55 |
| late alerts after the heal: half of the machines, 90%, the last, s | unfinished | 79, 107, 156 |
| membership whole after the heal, likewise | | 0.03, 1.4, 49 |
| last acknowledgement after the load, likewise | | 1.5, 3.6, 6.0 |
| verdicts; watches, for each episode | | 4.4; 11 |
| bytes to other sites for each observation, during the load | 570 | 637 |
| slow nodes declared | 321 | 239 |
| % of core time: computing, kernel, disk, withheld, idle | | 26, 21, 5, 6, 42 during the cut; 41, 25, 3, 6, 25 after it |

The p99 of each 22 s was under 1.5 s from 44 to 132 s, and 30 to 184 s from then on, which is before the heal. The number of nodes above 70% of a core grew from 10 to 33 during the cut, and to 64 after it.
The busiest machines were then at 90%, with three threads waiting for every two cores in the fleet. I did not trace what starts the rise. The profiles at 110 s differ from the small fleet's in two ways:

- The transport thread has 35% of the samples of the 15 busiest nodes, against 21%. An open node has a link to each of 250 delegates instead of 45, which probably makes its packets smaller.
- Reports of progress grow with the number of deciders. `broadcast_progress` has 3% of those samples, and in a small sample of lightly loaded nodes `BusyDeciders::poll_timeout` and `take_expired_queues` had 15%.

The number of delegates is the first thing to vary: the small fleet decided the same episodes with a fifth as many.
