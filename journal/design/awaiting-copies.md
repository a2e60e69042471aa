# Awaiting copies

## Problem

A saturated run of 6,000 nodes raised 23 false alerts ([N30](../bugs/detection/N30-copy-during-replication-lag.md)), and bursts of copies raised up to 108 in one simulated seed ([S8](../bugs/detection/S8-uplink-change-ends-request-for-copies.md)).
Both have two causes.

1. **A timeout became an answer.** A request for copies had a deadline, an extension, a flag for interruptions and two timers of 30 s. After each, silence meant "no copies".
2. **Nobody asked a node whose log lacked its end.** A hole shows in the coverage, and a missing end does not.

## A step is a destination

A step used to be one message on one link. It now names a destination, finds its route four times a second, and sends the request again if that has changed. It ends unanswered only if the destination
is [unreachable](#round-trips-instead-of-deadlines).
A task reports a partial answer after 27 s, and the decider asks again.

| rejected | reason |
| --- | --- |
| a final timeout for a node that still answers | it would bound the delay that a compromised node can cause. But such a node can already hide these episodes by signing copies, and an honest slow one would cause false alerts again |
| await every site until its report is stale | each cut would delay all alerts by node in the fleet by 18 s |

## Making a lag visible

| option | finding |
| --- | --- |
| ask every node of the witness | not built. It misses a node with all events of which none has arrived, and costs dials for each alert |
| ask every member for each witness | [built later](#confirmation-instead-of-silence) for the sites that are asked anyway. For all, it would cost a satellite round trip for each vessel |
| a watermark through the tree and the feeds | not built. It is exact, but changes every subscription |
| broadcast each lagging node's name | not built. About 12,000 messages a second in a saturated port of 250 |
| probes carry log ends, and one flag is broadcast (chosen) | no packet while replication keeps up. In a lagging site, one archive polls the members |

A member is complete up to the time of the ping whose answer has arrived in full. Only the oldest incomplete report is kept, so that time advances under any steady lag.
The report to other sites has a frozen format, so a lag travels as a backlog of one entry.

The signal takes about 3 s in a site and 4 s between sites, which the 5 s of a recent copy cover.

## Confirmation instead of silence

The flag left two false alerts, in which the absence of a signal passed for completeness: no probe had shown the lag yet ([N64](../bugs/detection/N64-lag-that-few-nodes-see.md)), and a member that refused a revoked
holder looked dead ([S10](../bugs/detection/S10-revoked-holder-answers-for-its-site.md)). The wait also had no bound ([N63](../bugs/detection/N63-silent-member-holds-alerts-by-node.md)). One rule replaces that:

**A node answers for its site only when each member has confirmed log ends that this node holds, has answered the request, has failed its probes, or has answered nothing for 30 s.** A refusal is no failure.

The poll needs no tree and no evidence on the other members. The flag remains only to tell owners which vessels to ask, and which sites to await.

| option | finding |
| --- | --- |
| only the witness's nodes confirm | not built. It misses a node with all events of which none has arrived |
| the answer names the members that it lacks, and the decider times out | not built. It changes a message that released vessels exchange with the shore |
| a timeout of 30 s in the decider | that was release 0.3.0. It cannot tell a slow node from a stuck one, so saturation raised false alerts |
| a timeout at the hop next to the silent node, which any answer or extension restarts (chosen) | a slow node is awaited, and the hop knows whom to name |

The first timeout expired a repeated request as soon as it was sent, so one lost request raised a false alert. The last repetition now gets 3 s.

The costs are two datagrams for each member, at most once a second for each node of the core while it handles witnesses by node, and one pass of 25 ms before such a verdict.
The answer also counts the copies that have reached the index since the search. So a compromised node's echo now cancels a witness by node that a standby has already found, as it could before by feigning a lag.

## Round trips instead of deadlines

False alerts remained in about 1 of 250 default seeds, too few to judge a fix by. The scenario `copies` keeps requests open during every fault, and 12 of its first 120 seeds failed on release 0.3.2.

Most had one cause. A step guessed from heartbeats whether its link worked: it had to have "delivered messages since the request for longer than it has then been silent". A satellite link has a heartbeat every 1.5 s, or every 10 s,
so that guess was often wrong within the deadline of 2.25 s, and it knew only one link. Each failing seed had added an extension: for a new link, a new route, a short deadline, and an owner that had just found copies.

One rule replaces those: **a step ends unanswered only if no round trip toward its destination succeeds, on any link.** It pings them all with datagrams. The first round trip has 2 s, because a side that has just been cut off has 5 s to alert.

| further cause | seed | change |
| --- | --- | --- |
| A saturated peer's links failed 0.9 s after each subscription, so it timed out as stuck | 65 | a new subscriber pings a silent peer |
| A member that stopped for 0.6 s was unreachable | by reading | 1.5 s of silence |
| A port's report of its lag came too late | 37 | owners ask every shore site |
| A holder had not noticed a heal | 39 | its poll includes the unreachable members |
| A gateway that had just returned had an uplink, but no report yet | 112 | a heal restarts the 2 s, and any shore link is a route |
| A new mirror answered from an empty replica | 173 | it asks its vessel for 10 s, which does not suffice ([N161](../bugs/detection/N161-mirror-answers-before-its-backlog.md)) |
| A vessel had moved to another mirror | 58, 70 | a vessel that has closed its links is awaited, and a direct link replaces a relay |
| An answer crossed a one-way cut from a holder that had given the origin up | 207 | it is partial if the asker has gone silent |
| A routing loop ended with a refusal, which means that the rule is unknown | 28 | it ends with a partial answer |

| option | finding |
| --- | --- |
| silence on all links, without pings | not built. Beyond a one-way cut, heartbeats go on for up to 35 s |
| await each vessel to which no link exists | a side that was cut off from the vessel and its mirrors waited 19 s (default seed 3211) |
| a member gets 1.2 s from its suspicion | a failed link has already been silent for 0.9 s, and a leaf's alert missed its 2 s |
| each step probes a dead port for 2 s | a storm got 256 decisions in 2 s. A port that has been silent for 2.4 s is now left out at once |
| a mirror always asks its vessel | the median over a satellite rose from 0.55 to 1.17 s, and five tests of failovers missed their limits |
| ask every vessel | not built ([N81](../bugs/detection/N81-relay-drops-toward-a-server.md)) |

| seeds | build | failed | p99 in a site, s | ashore | over a satellite | near a fault |
| --- | --- | --- | --- | --- | --- | --- |
| `copies`, 0 to 119 | 0.3.2 | 12 | 2.3 | 2.2 | 2.9 | 4.2 |
| | round trips | 0 | 2.2 | 2.0 | 4.1 | 3.3 |
| 3100 to 3219 with `saturation,dial-out,slow-roles` | 0.3.2 | 3 | 3.3 | 1.7 | 9.4 | 4.8 |
| | round trips | 1 | 3.7 | 1.7 | 9.4 | 6.1 |

The fixes were developed on those seeds of `copies`. Of its next 280, an earlier variant failed 2. So the rule removes false alerts, and no latency.

Two random seeds still fail the check of P1:

- In seed 3209 of the second set, every node of a site without inbound ports is saturated. It answers pings, but a mirror gets no answer for 30 s and leaves it out as stuck ([N63](../bugs/detection/N63-silent-member-holds-alerts-by-node.md)).
  The guarantees permit that, and the check has no such clause. Why no extension arrived is not traced.
- In default seed 378, two stutter faults with periods of 296 and 597 ms hit the node with every event, which runs only when both permit it. It logs nothing in the 8 s before the alert, and the check counts it as connected.

## Bursts

A refutation has about 3 kB of proofs, and no verdict stops the other deciders, so 150 entities cost 450 kB for each node on board. The gateway now asks once, and proofs are paced.

An unsigned "another site has them" would be smaller, but lets one relay hide a vessel's episodes. The backlog channel would do the pacing, but both ends derive a message's channel from its content, and a 0.3.0 vessel would never acknowledge those bytes.

## What failed

The simulator got the feature `saturation` first. These are its failures among 600 seeds, of which a tenth use it.

| version | failed | cause |
| --- | --- | --- |
| steps and probes | 8 | a failed link makes a member suspect for milliseconds, but the view readmits it only after 700 ms. Lag on a link between sites had no signal |
| reachability from the detector itself; lagging links | 2 | a site whose connections keep failing sends no report, and passed for cut off |
| any working link to the site is a route | 0 | |

Default seeds showed two more. A witness that had waited 15 s ignored the copy that had meanwhile reached its decider's index. And in a burst, one packet that was lost twice made a working uplink
look silent, so an owner that has just found copies is now required.

Taking the flag for an unfinished upload made the ring wait for a heal, which failed two tests.

A run of 2,000 default seeds then found four nodes that answered "no copies" without knowing: an archive that had just started and not heard of the lag, a former delegate without a route to other sites,
a revoked server whom its members no longer answered, and an owner between two connections to a saturated site. Each now waits or passes the request on.
A void copy also ended the search of its holder. And a holder with a failing disk answered partially for 40 s, so it now passes the request on.
