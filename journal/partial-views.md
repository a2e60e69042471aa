# A copy that passes for a second source

## Problem

Overloaded runs raised 3 false alerts in 6,700, all from decoys: one node acknowledges every event, and a second node a copy of
the first. The decider had the copy and the later events but not yet the original, because a backlog arrives newest first
and a new owner's live feed overtakes its load. The same race explained the 49 to 68 permitted but unneeded alerts in
each promise check, where the decider was in another site. The simulator's loads finish in milliseconds, so it never showed.

## Options

| option | finding |
| --- | --- |
| decide nothing during a catch-up | a day's backlog would block live alerts for an hour |
| evaluate again just before the verdict | an echo could cancel a crossing that was seen (P7), and a slow backlog still wins |
| check the witness against what is in transit (chosen) | below |

A witness is held back if the site's own index shows one node with signed copies of all of it, or if a backlog is arriving
and a witness's log has a gap within the witness's period. The decider checks its own site before it latches the
crossing. A holder checks a witness that lies wholly in its site, and answers with an empty proof, which the owner already retries.

Unneeded alerts fell from 60 to 9 of 4,250 in the 55-site model, and from 49 to 20 of 2,400 in the promise check. The rest
include episodes whose evidence a wiped disk made optional. No benchmark run since has had a false alert, but a
review found a case that no gap reveals ([promise check](promise-check.md#second-check)).

The first version counted only the positions that the holder had, so a witness padded with forged positions looked
like one source. An existing P7 test caught it.

## An original in an earlier epoch

A acknowledges an event while cut off, restarts, heals, and acknowledges the rest. B has a copy of the first event. On four nodes
with a slow backlog channel, that raised a false alert. The gap test read only the logs in the witness, and the wait for a backlog
was skipped if the witness had any recent event. But a recent event rules out every sole source except its own node.

| option | finding |
| --- | --- |
| wait for any backlog, despite a recent event | Not built. A third node's backlog would delay live alerts by 15 s (P2). |
| treat the start of a young log as a gap | Not built. The same, for every origin that started within the timespan. |
| ask A for its copies | Not built. It needs a link to A and a timeout, and A's disk may be the one that lost them. |
| look for gaps in all of A's epochs | Alone, it fails before the old log's first chunk arrives. |
| announce the backlog's positions over the tree, and wait for A's | Alone, it fails on a backlog of 40 s: an announcement is unsigned, so the wait ends after 15 s. |
| the last two together (chosen) | Both tests pass. Without the relay of announcements, the case of a leaf as origin fails. |

A lacks none of its own logs, so it still decides a true episode in its turn. An announcement travels at its link's pace, ahead of the
live pieces, and names only what the neighbour lacks. Its cost on a real cluster is not measured.

| simulated, none failed | p99 in a site, before and after | p99 near a fault |
| --- | --- | --- |
| 1,000 `random` seeds from 2,009,000 | 1,047 ms, 1,047 ms | 1,370 ms, 1,376 ms |
| 60 `loaded` seeds from 810,000 | 1,364 ms, 600 ms | 1,862 ms, 1,862 ms |

The wait for a sole source outside the witness used to end after 15 s. A test with a backlog of 25 s reproduced the false alert.
The 15 s now count only while the backlog brings under 2,000 entries a second. That lets a compromised node delay late alerts by
flooding its site, which I prefer to a false alert among honest nodes.

One more case remains, from reading: recency is judged by event time, which an event dated ahead can meet.
