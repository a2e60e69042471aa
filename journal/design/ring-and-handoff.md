# The ring, proofs and handoff

## Problem

Three owners must each see all evidence of a partition, prove what they use, and lose nothing when they all die or
when a vessel returns after two weeks. The figures for rejected options are arithmetic at the reference load; only
the chosen design was built.

## Proofs

| option | cost between sites | drawback |
| --- | --- | --- |
| a proof with every fed entry | about 220 bytes × 3 owners: 13 MB/s | owners must store them for a timespan |
| proofs on demand from the origin's site | 1.2 MB/s | a destroyed site's evidence can no longer be proven, which P3 forbids |
| proofs on demand, and mirrors for shore sites too (chosen) | about 3.6 MB/s | one more round trip; a new mirror copies the site's logs |

The round trip is affordable: detection across shore sites has a p99 of about 0.35 s at 6,000 nodes.

## Membership between sites

There is no fleet-wide SWIM pool. Owners are chosen by site first and delegate second, so a node needs only its
own site's view and the set of live sites. It already has a feed from each, with heartbeats, which gives it a
first-hand detector that acts in under 2 s.

## How far back a new owner loads

| option | finding |
| --- | --- |
| one timespan | misses episodes that were split across an outage longer than that |
| the whole retention period | about 700 MB a partition, and 200 GB an hour at 5% churn |
| everything that a holder received since a gossiped time | a holder with a new disk has received everything recently; a lagging one can hide entries |
| back to the oldest unsettled entry (chosen) | needs a round of confirmations per site, about every 5 minutes |

Settlement names log positions, so it needs no clocks, and a failed round only makes the next load longer. The same
rule serves late events, so there is no separate path for them. Its weakness: one host whose clock is ten days
behind makes every owner load ten days.

## Measured: changing servers was the cost of a heal

6,000 nodes on 50 machines, 160 s of scanner, churn and a 60 s cut of 2,000 nodes; one run each, same seed.

| | always move to the best-ranked holder | stay while the server answers; leave a former holder after 5–50 s |
| --- | --- | --- |
| old facts received by owners | 139 million | 20 million |
| of those, from a server already left | 56 million | 0.5 million |
| failed links and dials | 567,000 | 225,000 |
| detection p99 | 20.2 s | 3.6 s |
| episodes not listed when the run ended | 37 of 1,684 | 0 |

Each move restarted the feed's loads, and a new mirror passed its whole catch-up to the owners that had already
moved to it. The same commit stopped dialling every delegate of a silent site, and stopped sending unsigned entries
up the tree (7 million drops before, 2,400 after); I did not time those alone.
