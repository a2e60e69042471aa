# The dense and the wide fleet

## The question for several machines

On 32 cores, one port of 250 nodes at 10% matching has a p99 of 0.5 s, and its busiest holder takes 55% of a core. A slice of 510 nodes with a split of 180 s did not report within 340 s there.
One machine cannot hold a ring of 250 owners that take summaries from 55 loaded sites, and every owner now asks every shore site for copies. Release 0.3.0 fell minutes behind at that size, and raised 23 false alerts. So:

1. With leaves and summaries, does the dense fleet raise every alert and no false one, through a split of 180 s, and is its p99 within 2 s?
2. Only if it saturates again: what are the figures at 1% matching, where 0.3.0's heal took 105 s?

The smallest layout that gives each holder a core has 50 nodes on each of 120 machines: 2 cores for a vessel, 6 for a part of a shore site, and 8 with the console. That is 562 cores.

## The dense fleet's answer

No. [Another entry](earlier-fleet-figures.md#the-dense-fleet-on-033) has the command and the totals. The build was c2582d00 with the first version of 4a095964. The machines were held for 11 minutes, which is 106 core-hours.

| | 0.3.0, 720 cores, 150 s | this run, 562 cores, 220 s |
| --- | --- | --- |
| events/s acknowledged, of 2 million | 1.40 million | 2.02 million |
| episodes; not listed; false | 44,004; 25,202; 23 | 62,063; 27,686; 0 |
| listed alerts: p50, p99, s | 16, 317 | 0.67, 43 |
| acknowledgement p99, s | 35.6 | 0.74 |
| idle after the heal, % of core time | 4 | 36 |
| stages ashore, p50 and p99, ms: decided; stored; read | 10,900, 316,000; 1,170, 156,000; 24, 1,615 | 281, 10,179; 108, 24,063; 17, 216 |

Leaves removed the work that every node repeated, and the bottleneck moved to the 36 open nodes, as expected. The median latency stayed near 0.6 s for the first minute, and then rose to 29 s at the end.

| 185 s after the load | % of a core | MB |
| --- | --- | --- |
| the open nodes of all 12 ports | 62 to 101, mostly over 90 | 346 to 911 |
| about 45 other nodes, in the three plants and seven ports | 40 to 125 | 78 to 255 |
| every node on a vessel | under 35 | |

An open node serves its site's summaries and watched facts to every owner, answers proof requests, and mirrors other sites, all on one thread. The fleet sent 570 bytes to other sites for each matching event,
where the model of summaries had 3. The model had few episodes. Here a fifth of all background entities cross within 220 s, so most facts belong to a watched key, and go to three owners.
That is an inference: no profile was taken, and the traffic was not split by message. The logs had 76 declarations of a congested link and 321 of a slow node, and each of those can move partitions and load them again.

Next ideas, none tried: profile one open node; bound the keys that an owner watches at once, strongest rule first, so that `noisy_address` cannot delay the planted attacks; let the first-ranked owner alone fetch facts;
and do not treat a busy thread as a congested link.

The second question stays open, since the machines were given back before the check had ended. There was no power loss, no history and no window boundary in this run.

## The wide fleet

976 sites on 32 idle cores: 900 vessels of one node and 76 ports of two. With two and three nodes, the fleet was not ready after 240 s on a loaded host. Each cell is one run, in alternating order.

| p99, s | 0.2.3 | 0.3 |
| --- | --- | --- |
| 40 s of load, 0.3.2 | 3.6; 3.0; 1.3 | 43.8 with 7 alerts missed; 3.7; not ended in 170 s |
| 25 s of load, after [N240](../bugs/network/N240-congested-sites-leave-all-duties-to-one.md), on a slower host | 5.8; not ended in 150 s; 16.4 | not ended in 150 s; 23.5; 4.9 |

After N240's fix, no finished run had one node far above the others. Two runs cannot show that it is gone. Both releases saturate the host: a shore node takes 15 to 20% of a core at 50 events a second,
because it keeps a feed for each of 976 sites, and a start of all nodes at once costs about 1,500 s of CPU time. Among the largest functions of a start were `SiteClocks::handle_bounds`, `rank_replicas` and `rank_servers`,
which run for each site at every change. They were not optimized, because known wrong answers come first.

Three runs of a slice of the dense fleet (510 nodes, a million events of history, 200 s of load, a split of 180 s) were each stopped after 340 s without a report. That limit was too short to tell slowness from a fault.
