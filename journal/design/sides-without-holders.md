# Sides without a complete holder

## Problem

P2 holds on a side of any two nodes, and the built-in pack counts evidence that is up to 7 days old. With leaves, a side may have no holder, and its stand-ins get only new entries.
They copy their members' history after 15 s, which for a port of 250 is 48 GB. Without anything else, the slowest simulated alert on such a side took 18 to 23 s, with a history of a few hundred events.

## What a stand-in fetches

| option | finding |
| --- | --- |
| every chunk with an entry of an active entity | not built. It needs no change of the decider. But a chunk has 64 entries, so each useful one costs 63 others, whose entities would be loaded in turn |
| summaries and watches, as in the ring | not built. Each leaf would keep a table of summaries for a rare event, or compute one from the same index reads that give the facts |
| facts in an engine of their own, then chunks | not built. It keeps unsigned facts out of the site's index, but needs every new fact twice, its own eviction, and second paths for findings and flood comparisons |
| facts in the site's index, then the chunks of a witness (chosen) | the decider gets one wait, and findings, marks, nested rules and flood comparisons work unchanged |

A member can state facts only of its own logs, in which it could sign them anyway. It sends one chunk of each log first, so that a revocation covers them. No fact enters a verdict before its chunk has arrived.

The first pages of a key have about 256 facts over all members, so in a large side they are a count of one each. Each further page is eight times as long, and keys continue in the order of what they have cost so far.
That takes the place of "rare detection rules first": a slow attack finishes in two or three round trips, whatever its last event matched, and a scanner is loaded only until its episode is decided.

## Which events are new

Event time cannot tell, because a late event needs its history too. The channel cannot either: the entries of the last seconds before the cut arrive as a backlog, like the copy of the history.
And if a fetched chunk started loads, the side would decide all its past alerts again. So each node keeps the log ends that it had 10 s before it last reached a complete holder, and tells them to a stand-in.

The same coverage replaces a gossip of decided episodes. A witness without a new entry was decidable by a complete holder, so its chunks are fetched at 200 a second, and its verdict is a duplicate that every store drops.

## Two sources by node

A gap for each key and member would make an alert wait for a scanner's last page, and would not cover an owner's request about a key that no stand-in has loaded.
Instead the request for copies goes to every member, and each searches its own index and withheld logs. It costs one message for each member, and only for a witness by node.

## Who loads

Simulated: 45 leaves are cut off from five holders. They have 18,000 old events and get 720 a second, of entities with a logarithmically uniform distribution. The figures cover 12 s and one seed, with 42 alerts.
The side has six stand-ins: its first three nodes, and three servers.

| who loads a key | pages | facts | slowest alert, s |
| --- | --- | --- | --- |
| every stand-in (a784b4a7) | 1,523,000 | 73,000 | 2.3 |
| its first decider | 253,000 | 12,700 | 2.4 |
| its first two, the second at a lower priority (chosen) | 506,000 | 25,200 | 1.6 |

The slowest alerts follow the cut at once, and wait for the failure detector, so the latencies do not separate the options. Each page is an index read at a member, and those decide.
With only the first decider, a slow or paused one delays its keys until the view changes. Pausing a stand-in in this run showed no such delay, because too few alerts fell into that second.
The other stand-ins remember a key for 10 to 20 s, and load it if the deciders change. Their view may still rank unreachable nodes first.

## The ring

A stand-in loads only the keys that are active in its own site. So while a shore site announces that it has no complete holder, owners take its feed from a mirror, as they do for a vessel.

## Results

Simulated, three seeds each, with each attack's last event from 1 s before the fault to 9 s after it: `cargo nextest run -p hmesh-sim sides --no-capture`. The simulator takes no time for computation.

| fault | slowest of 116 to 130 alerts, s | without the partial replica |
| --- | --- | --- |
| 2 leaves of a port of 24 are cut off | 2.9 | 18.2 |
| 10 leaves of a vessel of 16 are cut off | 4.2 | 22.9 |
| a vessel's five holders die | 3.5 | 10.8 |
| a port's five holders die | 1.9 | 4.1 |
| a site's five holders restart with empty disks | 1.8 | 1.8 |

The last two have so little history that its copy is as fast. With every stand-in loading, sides of 2, 20 and 245 leaves of a port of 250 took at most 2.2, 2.0 and 1.7 s. With two, the side of 245 took 2.0 s under 980 events a second.

## What failed

An alert on a vessel took 5.6 s, for two reasons. A request for copies was extended by 8 s because its first link led into the site, although that member had failed its probes.
And a stand-in that had not yet suspected the last archive retried its gap only after 2 s.

## Limits

- With a single shore site there is no mirror. An episode that needs a leaf's old evidence and another site's new event then waits for the copy of the history.
- The CPU time of a stand-in and of its members under a port's real load and history is not measured.
- The partial replica ends when a complete holder returns, although that holder has yet to receive the side's backlog.
