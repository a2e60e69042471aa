# Release 0.2 against 0.1, on one machine

Three alternating runs of each version on the reference load, with one seed for each pair. Each version ran its own generator.
No run had a missed, false or duplicate alert. Detection is faster, and **CPU, memory, acknowledgements and the heal are worse**.
The loss was not attributed to single changes, so these runs do not show whether the split of `Mesh` was free.

## Without faults

`bench steady --topology 1000 --duration-s 40` on 32 cores, with 30 to 50 samples in each class:

| | 489a4a4 | 936911e |
| --- | --- | --- |
| p99 in a shore site, ms | 83, 139, 88 | 77, 50, 54 |
| across shore sites | 376, 238, 279 | 121, 113, 109 |
| in a vessel | 584, 1,161, 906 | 552, 702, 539 |
| across a satellite | 1,532, 1,320, 1,269 | 541, 493, 553 |
| acknowledgement p99, ms | 10, 11, 10 | 15, 12, 13 |
| median node, % of a core | 0.75, 0.70, 0.72 | 0.87, 0.85, 0.90 |
| busiest node | 4.7, 4.7, 4.9 | 10.3, 10.1, 11.7 |
| median and largest node, MB | 24; 32–33 | 31–32; 58–60 |
| median uplink, with attacks, kbit/s | 42.0, 42.1, 41.6 | 43.8, 45.2, 43.0 |

## With faults

`bench all --duration-s 180 --cut-s 60 --attack-rate 2`, with a port of 250, two shore sites of 4 and two vessels of 4, on a
virtual machine of 8 cores. The hypervisor withheld 2 to 14% of the CPU time. This comparison was not run at 1,000 nodes.

| | 489a4a4 | 3d170bf |
| --- | --- | --- |
| p99 of all classes, ms (179 to 225 samples) | 552, 1,135, 750 | 547, 493, 486 |
| across shore sites, over 10 s after any fault (7 to 14) | 216, 238, 136 | 190, 119, 121 |
| last late alert, s | 3.9, 3.5, 3.3 | 7.7, 6.1, 5.9 |
| acknowledgement p99, ms | 53, 30, 39 | 117, 89, 79 |
| refused requests, which were sent again | 0, 0, 0 | 77, 56, 67 |
| median node, % of a core (goal 0.6) | 0.92, 0.84, 0.88 | 1.19, 1.17, 1.15 |
| median node, MB (goal 32) | 31 | 39 |
| uplink of a 4-node vessel, kbit/s | 14.3, 13.9, 14.2 | 18.8, 18.7, 20.5 |

## Every run of the promise check

[Performance](../measurements/earlier-fleet-figures.md#the-promise-check) has the figures. The protocol's later commits change only the uplink's
shares and outlines.

| load, nodes, seconds | commit | seed | result |
| --- | --- | --- | --- |
| reference, 1,000, 200 | 4df3d98 | 1799483922157 | passes |
| three fleets at once on 32 cores and one disk: 200 on each load, and 1,000 behind firewalls | 4df3d98 | | each fails only P4, at 612 to 863 ms |
| production, 1,000, 200 | 4df3d98 | 1799484506000 | the host is 93 to 100% busy; fails P2, P3 (one alert), P4, P6, P8 and P9 |
| reference, 200, 600 | 3d170bf | 1799486710324 | passes, but p99 is 5.3 s in the minute after the heal |
| production, 200, 600 | 3d170bf | 1799487380000 | fails P3 and P6 |
| reference, 1,000, 200 | 936911e | 1799487216219 | passes |
| the same behind firewalls | 936911e | 1799487653293 | passes |
| production, 1,000, 200, `--rate 167 --batch-ms 500` | 936911e | 1799488084000 | fails P3 |

**P3.** I first blamed the saturated host, but it recurred on two that were not. The eight alerts of the 200-node run were decided
on one side of a split vessel, 239 to 299 s into the cut, and name a node of the other side. The check reads the console's
`sources`, and a console that completes a sampled proof replaces them. That would explain it, but I did not keep the deciders' own
alerts to confirm it. The check should read those.

**P6.** All 107 overdue alerts needed a vessel's evidence, 84 of them the first vessel's. The second's gateway was wiped at the
instant of the heal. I did not measure how much of the 44 s the backlog needed on the link.
