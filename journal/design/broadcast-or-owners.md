# Broadcast to the site, or send to a key's owners

## Problem

Every node stores and indexes every contribution of its site, so its cost grows with the site's size and
the share of events that match. Sending each contribution to three owners should make that cost constant.

## Options

Commit `5a41a1f` has both alternatives; the next commit removes them. At that commit, set
`mesh.distribution`, or run `HMESH_DISTRIBUTION=owners hmesh bench …`.

| design | who receives a contribution | who decides |
| --- | --- | --- |
| broadcast | every node | any node, by rank |
| owners | its key's three owners, by datagram; and the holders, up the tree | an owner broadcasts a suspicious episode, then a holder proves it and broadcasts the verdict |
| holders | the holders, up the tree | a holder |

The holders are the first max(3, n/16) nodes in role order. The uplink and the feeds need whole logs, so the
owner design needs holders too; the third option measures what the owners add to that. In both
alternatives, a relay stores its subtree's logs. The prototype understates the cost of owners: their
datagrams have no acknowledgement, retransmission or signature, and the ring decides what they miss.

## Real processes

`hmesh bench`, one shore site, 30 s, 333 events/s a node; `churn` fails 20% of the nodes a minute.
**Each row is one run, on a 32-core machine shared with builds and other benchmarks** (load average from 25 to about 1,000).
The 50-node designs ran alternately, and the 333-node designs of one scenario at the same time. Pairs are
the median node / the maximum. Disk is the size of `mesh/` at the end. Latencies are p99 in ms, with sample
counts. Where acknowledgements took over 250 ms the machine was saturated, and the row's latencies do not
compare designs. The binary was the prototype on `b7f7cda`, before its rebase.

| nodes | load | design | CPU, % of a core | memory, MB | disk, MB | packets/s | detection | after a fault | acknowledgement | events/s a node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | steady 0.1% | broadcast | 1.20 / 3.17 | 20 / 21 | 0.45 / 0.47 | 9 / 179 | 126 (115) |  | 13 | 332 |
| 50 | steady 0.1% | owners | 0.97 / 2.93 | 20 / 21 | 0.34 / 0.49 | 12 / 154 | 132 (115) |  | 21 | 333 |
| 50 | steady 0.1% | holders | 0.97 / 3.07 | 20 / 20 | 0.32 / 0.48 | 9 / 129 | 128 (115) |  | 8 | 333 |
| 50 | steady 1% | broadcast | 1.30 / 3.80 | 21 / 22 | 0.64 / 0.74 | 10 / 209 | 141 (115) |  | 20 | 332 |
| 50 | steady 1% | broadcast | 1.42 / 4.05 | 20 / 21 | 0.66 / 0.73 | 11 / 207 | 137 (115) |  | 194 | 332 |
| 50 | steady 1% | broadcast | 1.40 / 3.73 | 20 / 21 | 0.64 / 0.71 | 10 / 203 | 122 (113) |  | 5 | 332 |
| 50 | steady 1% | owners | 1.27 / 3.77 | 20 / 21 | 0.36 / 0.73 | 21 / 168 | 132 (112) |  | 15 | 332 |
| 50 | steady 1% | owners | 1.13 / 3.44 | 20 / 20 | 0.34 / 0.71 | 19 / 168 | 122 (115) |  | 16 | 333 |
| 50 | steady 1% | owners | 1.23 / 3.43 | 20 / 21 | 0.35 / 0.66 | 21 / 164 | 215 (115) |  | 143 | 332 |
| 50 | steady 1% | owners | 0.96 / 2.71 | 20 / 21 | 0.39 / 0.76 | 20 / 171 | 2172 (113) |  | 5414 | 277 |
| 50 | steady 1% | holders | 0.97 / 3.33 | 20 / 20 | 0.33 / 0.71 | 10 / 137 | 121 (115) |  | 10 | 332 |
| 50 | steady 10% | broadcast | 2.00 / 5.13 | 23 / 25 | 2.57 / 3.41 | 13 / 390 | 209 (115) |  | 21 | 333 |
| 50 | steady 10% | broadcast | 2.07 / 4.93 | 23 / 24 | 2.69 / 3.11 | 14 / 380 | 197 (115) |  | 34 | 333 |
| 50 | steady 10% | broadcast | 2.30 / 5.47 | 23 / 25 | 2.65 / 3.35 | 13 / 377 | 184 (113) |  | 6 | 332 |
| 50 | steady 10% | owners | 2.13 / 5.10 | 20 / 24 | 0.43 / 3.14 | 83 / 362 | 172 (115) |  | 51 | 333 |
| 50 | steady 10% | owners | 1.60 / 3.80 | 20 / 25 | 0.48 / 3.45 | 94 / 279 | 617 (115) |  | 1050 | 331 |
| 50 | steady 10% | holders | 1.33 / 4.63 | 20 / 26 | 0.40 / 3.40 | 11 / 183 | 157 (115) |  | 6 | 333 |
| 50 | churn 1% | broadcast | 1.33 / 3.66 | 20 / 22 | 0.72 / 0.75 | 25 / 226 | 208 (91) | 208 (68) | 16 | 331 |
| 50 | churn 1% | owners | 1.13 / 3.37 | 20 / 22 | 0.34 / 0.71 | 34 / 186 | 120 (91) | 120 (68) | 12 | 331 |
| 50 | churn 1% | holders | 1.06 / 3.63 | 20 / 22 | 0.35 / 0.68 | 24 / 163 | 132 (91) | 119 (68) | 6 | 330 |
| 50 | heal 1% | broadcast | 1.60 / 4.40 | 22 / 31 | 1.20 / 1.25 | 47 / 467 | 727 (50) | 727 (13) | 27 | 333 |
| 50 | heal 1% | owners | 1.10 / 2.87 | 21 / 26 | 0.53 / 0.92 | 50 / 270 | 2428 (50) | 702 (13) | 1223 | 284 |
| 50 | heal 1% | holders | 1.00 / 2.76 | 21 / 24 | 0.46 / 0.79 | 32 / 181 | 2822 (50) | 660 (13) | 1079 | 322 |
| 333 | steady 0.1% | broadcast | 1.40 / 3.63 | 21 / 22 | 0.95 / 1.12 | 12 / 280 | 249 (111) |  | 85 | 332 |
| 333 | steady 0.1% | owners | 0.97 / 3.60 | 20 / 22 | 0.46 / 1.08 | 11 / 230 | 131 (111) |  | 112 | 332 |
| 333 | steady 1% | broadcast | 1.87 / 4.91 | 25 / 28 | 2.03 / 2.28 | 18 / 602 | 3228 (111) |  | 6925 | 283 |
| 333 | steady 1% | owners | 1.25 / 4.30 | 22 / 28 | 1.11 / 2.44 | 20 / 606 | 4211 (111) |  | 6134 | 283 |
| 333 | steady 1% | holders | 1.03 / 4.07 | 21 / 28 | 0.94 / 2.20 | 11 / 529 | 2314 (111) |  | 5602 | 296 |
| 333 | steady 10% | broadcast | 4.58 / 10.57 | 29 / 50 | 17.08 / 23.47 | 105 / 1956 | 10279 (126) |  | 26580 | 184 |
| 333 | steady 10% | owners | 2.05 / 9.47 | 23 / 55 | 1.84 / 24.78 | 123 / 1598 | 9425 (126) |  | 15091 | 195 |
| 333 | churn 1% | broadcast | 2.10 / 5.99 | 23 / 26 | 2.54 / 2.85 | 64 / 791 | 263 (89) | 263 (89) | 109 | 327 |
| 333 | churn 1% | owners | 1.49 / 5.86 | 21 / 26 | 0.54 / 2.80 | 70 / 824 | 301 (89) | 301 (89) | 58 | 325 |
| 333 | heal 1% | broadcast | 1.95 / 5.39 | 22 / 42 | 6.37 / 6.99 | 126 / 910 | 9014 (42) | 985 (10) | 3645 | 289 |
| 333 | heal 1% | owners | 1.34 / 4.27 | 21 / 32 | 1.06 / 4.69 | 115 / 572 | 5142 (42) | 1542 (10) | 1839 | 313 |

These 34 runs required 3883 episodes: 0 missed, 4 false and 0 duplicate alerts.
Running all three designs at once at 333 nodes and 10% overloaded the machine, and none of them
finished within 170 s. The table has the second attempt, with two designs.
At 333 nodes, the saturated `heal` and 10% runs exceeded the 5 s limit in both designs.

All 4 false alerts came from owners at 333 nodes (1 under churn, 3 at 10%), and 4 of them broke the
two-source rule. The likely cause, not confirmed, is a new holder that decides before it has caught up.

## Simulated, 333 nodes

One seed a row, with a temporary driver and counters that were not committed. 30 s of load on uniformly
drawn keys, and 120 planted attacks. `root` kills the tree's root three times; `heal` cuts off a third of the
nodes for 15 s, with half of the attacks on that side. Rates count sent messages and their payloads only.
The only violations were wrong scores in the two alternatives.

| load | design | messages/s | kbit/s | disk, MB | detection |
| --- | --- | --- | --- | --- | --- |
| steady 0.1% | broadcast | 7 / 128 | 32 / 1934 | 0.97 / 1.06 | 106 (120) |
| steady 0.1% | owners | 8 / 150 | 4 / 1560 | 0.45 / 1.07 | 119 (120) |
| steady 0.1% | holders | 7 / 123 | 4 / 1574 | 0.46 / 1.08 | 122 (120) |
| steady 1% | broadcast | 8 / 129 | 50 / 5346 | 2.81 / 4.36 | 119 (120) |
| steady 1% | owners | 18 / 156 | 12 / 5361 | 0.48 / 4.36 | 107 (120) |
| steady 1% | holders | 8 / 120 | 5 / 5412 | 0.50 / 4.38 | 112 (120) |
| steady 10% | broadcast | no result in 420 s |  |  |  |
| steady 10% | owners | 102 / 261 | 76 / 17847 | 0.64 / 19.32 | 105 (120) |
| steady 10% | holders | 9 / 140 | 10 / 17762 | 0.58 / 19.31 | 109 (120) |
| root 1% | broadcast | 18 / 181 | 55 / 5300 | 2.84 / 4.41 | 943 (115) |
| root 1% | owners | 28 / 201 | 16 / 3885 | 0.48 / 4.35 | 911 (115) |
| root 1% | holders | 18 / 158 | 9 / 3902 | 0.48 / 4.37 | 931 (115) |
| heal 1% | broadcast | 71 / 210 | 180 / 5442 | 2.85 / 3.06 | 871 (120) |
| heal 1% | owners | 84 / 239 | 104 / 5558 | 0.54 / 3.06 | 1120 (120) |
| heal 1% | holders | 67 / 196 | 35 / 5352 | 0.54 / 3.72 | 877 (120) |

## The contract

In 40 seeds of the simulator's `random` scenario, broadcast failed none, and each alternative 27.

| promise | in the alternatives |
| --- | --- |
| `/v1/score` on any node | Broken: scores were too low in 26 seeds (owners) and 27 (holders). A node would have to forward the query to a holder, which was not built. |
| P2 on a minority side | Held in the simulator, with minutes of history. A side without a holder must first move its origins' logs to new holders, so by design the delay grows with the history, and 5 s cannot be promised. Long histories were not measured. |
| P3 | No violation: masking is unchanged. Its exception is lost by design: a majority that is cut off from all holders lacks most of what the minority reported earlier. |
| P4, any two disks | Kept by design, with as few as three copies in place of one on every node. The simulator checks P4 through scores, so it could not confirm this. The console listed 538 episodes with broadcast, 535 with holders and 534 with owners. |
| P1 | Broken by the owner prototype: see the false alerts above. |
| P6 | Owners missed one required episode (seed 27). The cause was not investigated. |

## Choice

Broadcast stays, because it alone keeps the contract. It is not the cheapest.

- Both alternatives save much disk on the median node, some CPU and a few MB of memory. The holders save little,
  and any node can become a holder, so every node must still be sized for the whole site.
- Owners lose batching. A node's contributions have different destinations, so its packets follow its
  event rate (83 a second against 13, at 50 nodes and 10%), which cancelled the CPU gain in the unsaturated run. On a tree, timers bound packets.
- The wrong guess was that owners are the cheap design. Holders already have every contribution, and
  owners only add to their cost. If disk on ordinary nodes becomes the limit, start from `holders`, and add
  forwarded score queries and a bounded catch-up for a minority side.
