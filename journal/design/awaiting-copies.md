# Awaiting copies

## Problem

A saturated run of 6,000 nodes raised 23 false alerts ([N30](../bugs/detection/N30-copy-during-replication-lag.md)), and bursts of copies raised up to 108 in one simulated seed ([S8](../bugs/detection/S8-uplink-change-ends-request-for-copies.md)).
Both have two causes.

1. **A timeout became an answer.** A request for copies had a deadline, an extension, a flag for interruptions and two timers of 30 s. After each, silence meant "no copies".
2. **Nobody asked a node whose log lacked its end.** A hole shows in the coverage, and a missing end does not.

## A step is a destination

A step used to be one message on one link. It now names a destination, finds its route four times a second, and sends the request again if that has changed. It ends unanswered only if a failure
detector gives the destination up, or if nothing suggests a copy there and its link has gone silent. The second case remains because a side that has just been cut off has 5 s to alert.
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

The poll needs no tree and no evidence on the other members. The flag remains only to tell owners which further sites to ask.

| option | finding |
| --- | --- |
| only the witness's nodes confirm | not built. It misses a node with all events of which none has arrived |
| the answer names the members that it lacks, and the decider times out | not built. It changes a message that released vessels exchange with the shore |
| a timeout of 30 s in the decider | that was release 0.3.0. It cannot tell a slow node from a stuck one, so saturation raised false alerts |
| a timeout at the hop next to the silent node, which any answer or extension restarts (chosen) | a slow node is awaited, and the hop knows whom to name |

The first timeout expired a repeated request as soon as it was sent, so one lost request raised a false alert. The last repetition now gets 3 s.

The costs are two datagrams for each member, at most once a second for each node of the core while it handles witnesses by node, and one pass of 25 ms before such a verdict.
The answer also counts the copies that have reached the index since the search. So a compromised node's echo now cancels a witness by node that a standby has already found, as it could before by feigning a lag.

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
