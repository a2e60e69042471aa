# Request windows

## Problem

At the dense fleet's matching rate with faults, each episode cost 93 watches and 8.5 verdicts, and the last alert came 775 s after the heal. Six ports on thin links
collapsed without a fault ([V17](../bugs/detection/V17-proof-requests-collapse.md)). In each case a timer replaced work that was only late, and the replacement made the rest later.

## Proofs

| option | result |
| --- | --- |
| a longer or an adaptive timeout | not built. Any timeout that frees a slot collapses on a link that is slow enough |
| any live data on the link counts as progress | not built. It needs no new message, but a holder that withholds proofs and sends anything else would look busy |
| an overdue candidate keeps its place among the 256 started ones | not built. One silent holder would stop its rule's episodes at all other sites |
| a cache of late answers, by their positions | not built. In a long queue they expire before their candidate's next turn, and the answers of the other sites are lost |
| **a window for each link, reports of progress, and an overdue attempt that the candidate resumes** | built |

The owner shares the window among flows, one for each purpose, rule and site, because only it knows the rule. It counts the expected size of the answers, which it learns from the link.
Dropping a request's handle withdraws it if it is unsent, so no transition of a candidate can leak one.

Two first attempts at the holder failed in existing tests, whose filters drop messages that are then never acknowledged:

- It reported progress whenever any acknowledgement advanced. A trickle of other messages then kept an audit waiting. It now reports while requests wait, and for as long as its unacknowledged answers can take at 64 kbit/s.
- It limited its proofs in flight to 256 KiB, even if the link's window had room. They now get that window, and 128 KiB whatever else fills it.

The next holder is not asked after 3 s. It may lack the facts that this one has sent, and the other owners of the key already use other holders.

## Watches

A queue still admits 256 watches until each has a first page from any site, or for 2 s. That timer no longer creates traffic, because a started watch only joins each site's window.
Waiting for every site instead would let one slow site stop the rule for all others.

| option for the windows of a nested rule | result |
| --- | --- |
| the holder omits the times that other watches of the key have had | not built. The watches must then load one after another, at a round trip each, and still fill the table |
| **consecutive windows share a watch** | built. The wire is unchanged |

## Standbys

| option | result |
| --- | --- |
| infer progress from the verdicts that arrive, as 0.3.3 did from 16 a second | removed. In the dense fleet two owners share under one verdict a second, and the verdicts of other owners hid a dead one for 30 s |
| stretch the wait by the standby's own queue, as 0.3.3 did in a site | removed. A dead decider cost up to 5 s, and a slower first decider was still repeated |
| the first decider lists the episodes that it works on | not built. The reports would grow with the storm |
| **it reports the rules of which it has a queue** | built |

A limit of 30 s from an episode's appearance would release every standby in a storm that lasts longer. So the 30 s start again whenever an episode is decided that is no younger.
A report cannot be verified, so a standby with fewer than 8 episodes of the rule waits only for its own slack.

## Links that failed in the simulated storm

On thin links, connections failed about 40 times, and each failure repeated the open requests and the watches.

The first guess was wrong: any sent message replaced a heartbeat, even if it then waited in a queue. A shore link with over 4 KiB in flight now sends heartbeats regardless, which is right but did not change the count.

The log showed failures at intervals of 10 s, the timeout of a blocked live stream. The simulator gave each connection one message in its turn, however small, so a few hundred requests
on the control stream kept the live stream waiting that long. In that test, small messages now share a turn on thin shore links, as they share a packet in QUIC. The older tests keep their model.

On saturated processors, a link's heartbeats waited behind the other inputs of the node that timed it, and a site of one node has no probes from which to measure slack.
An input cannot have waited for longer than the thread has gone without sleep. So the node counts its running time while it sleeps for under a tenth of the time, up to 10 s.
Time spent waiting for a processor adds nothing. The threshold of `is_busy`, a half, would delay the failover of nodes that have no queue.

| use of that time (three seeds) | failed links | proof requests for each episode | verdicts for each episode | duration |
| --- | --- | --- | --- | --- |
| none | 235-326 | 8.3-9.3 | 2.4-2.8 | 57-65 s |
| **it extends the node's own link timeouts** | 0 | 7.7-7.9 | 1.4-1.8 | 28-29 s |
| heartbeats also carry it to the peers | 0 | 7.8-8.1 | 1.4-1.7 | 28-29 s |
| it is a lower bound of the slack | 0 | 5.2-5.3 | 1.2 | 28 s |

The last option repeats the least work, but also extends the waits of standbys, backpressure and repair by up to 10 s. Its effect on failover was not measured, so the narrowest one was built.
