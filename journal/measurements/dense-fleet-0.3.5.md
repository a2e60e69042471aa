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

## The question for the whole fleet

The smaller fleet met the goal of 2 s with faults. It has a tenth of the leaves, 45 delegates instead of 250, and none of the lines that match nothing. Does the whole fleet, on the
smallest layout that gives each holder a core (120 machines, 562 cores), still list every episode within the goal?
