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
review found a case that no gap reveals ([promise check](../measurements/promise-check.md#second-check)).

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

## Looking up the copies

Those waits left two false alerts, and a four-node test reproduced each: a backlog of 128 entries a second outlasted the 15 s,
and an original dated 77 s ahead passed for recent when its time came. The waits also delayed true alerts until a backlog's end.

| option | finding |
| --- | --- |
| sign the acknowledgement time | Not built. The witness has the copy's time, not the original's. |
| ask the backlog's sender | Not built. A relay may still be receiving the backlog, so requests would need routes, and state at each hop of a changing tree. |
| ask every origin of the backlog | Not built. That is 200 handshakes for each decider after the split of a large site. |
| answer with inclusion proofs | Not built. The index would hold facts that no log has. |
| ask one origin for whole chunks, and more nodes only for the logs that it lacks (chosen) | One request after a two-way split. The chunks enter the logs and spread as live evidence, which stops the other deciders. |

The lookup runs after the wait by rank, so usually one node makes it. It replaced the test of recency, the rate rule and the message
`BacklogFollows`. It needs announcements to be complete, so positions whose backlog has stalled are now kept, and live evidence that
overflows into the backlog is announced. The gap test remains for other sites and for backlogs that nobody announced.

Thirty processes on four cores, with data in memory, were split 12 to 18, and each took 80,000 contributions. The last two rows are
episodes sent from 5 s after the heal. Three alternating runs each; none alerted on any of 40 decoys.

| | before | after |
| --- | --- | --- |
| last of 100 late alerts | 18.7, 19.7, 18.4 s | 8.3, 9.1, 8.5 s |
| 40 episodes of old events, median | 7.6, 9.2, 7.8 s | 0.14, 0.12, 0.15 s |
| 40 episodes of new events, median (maximum) | 0.08, 0.09, 0.09 s (0.46 s) | 0.13, 0.10, 0.13 s (0.46 s) |

| simulated, none failed | p99 in a site, before and after | p99 near a fault | mean change of alerts outside P2 |
| --- | --- | --- | --- |
| 1,000 `random` seeds from 2,009,000 | 997 ms, 974 ms | 1,361 ms, 1,356 ms | −22 ms |
| 60 `loaded` seeds from 810,000 | 747 ms, 747 ms | 1,839 ms, 1,839 ms | +280 ms |
| 600 `loaded` seeds from 820,000 | 1,096 ms, 1,345 ms | 1,343 ms, 1,354 ms | −217 ms |
| 30 `large` seeds from 5,000 | 1,057 ms, 1,057 ms | 1,007 ms, 1,057 ms | −300 ms |

Any change of messages changes which packets a seed loses and which nodes its faults hit. Seven seeds cause the higher p99 in the third
row; five of them logged no lookup, and the others only lookups of 0 ms. The 908 lookups logged in that row had a p99 of 400 ms.

The costs:

- A compromised node that feigns a backlog and stays silent now delays episodes of recent events too, by 10 s.
- It is also asked for copies, and can sign them in its answer. A decider cannot tell that from an honest original dated ahead.

My first version tested for a sole source only after its own lookup, so standbys repeated a lookup whose answer they already had:
four requests instead of one. The 333-node heal has not been repeated with lookups.

## Two faults of the lookup, and the latch

- A core node that restarted during a stall was not told of the stalled positions, and raised a false alert in six of seven
  restarts in an 11-node test. New links now get those positions for 5 minutes. The limit ends the circulation of positions that
  nobody holds.
- A decider waited 10,170 ms for an origin that had just been cut off, if an earlier lookup had left a link open: a link without a
  subscription times out after 15 s. The decider now pings a node that has not answered, and decides within 2.5 s.

A test let a compromised node feign a backlog, answer no request, and send signed copies 5 or 200 ms after it saw the crossing. The
table says whether the console had the alert 3 minutes later. It always did without the feigned backlog, and for a vessel.

| fleet | events of the last 5 s | with waits (92b411d) | with lookups |
| --- | --- | --- | --- |
| one site | on one node or none | no | no |
| one site | on two nodes | yes | no |
| three shore sites | on one node or none | only at 200 ms | only at 200 ms |
| three shore sites | on two nodes | yes | only at 200 ms |

None of the ways to restore the latch was built:

- Counting only positions that were announced before the crossing stops nothing. The attacker announces unused positions in advance
  and fills them afterwards.
- Skipping the lookup for recent events on two nodes brings back the false alert from an original that is dated ahead.
- Announcing a hash of each range would commit an origin to its entries. That changes the wire format, and an answer would have to
  prove its chunks against the hash.

## Two more false alerts

A review reproduced both; each now has a test.

- To tell the ring about a flood, an origin put its 64th event into the flood log, which lookups skip. The contract excuses only
  nodes with more than 64. The 65th event now has that role, and is never withheld.
- A site that had lost every disk raised an alert from resent events while a mirror restored their originals. The wait that lookups
  replaced had covered that. It is back for backlogs that nobody announced, if all events predate the decider's start.

## Stalled positions without a time limit

The 5-minute limit left a false alert. An 11-node test reproduced it after a stall of 10 minutes, with a restart and with a reconnection
of the decider. A third case needed no long stall: a restarted decider that alone could not reach the origin dropped its positions, and
no new link brought them back.

| option | finding |
| --- | --- |
| only remove the limit | Not built. Each new link would put the positions in transit in the whole site, which defers deciders outside the core. |
| do not relay announcements of positions that are stalled | Not built. A returning holder would not reach the nodes that had dropped them. |
| keep the positions of dead origins | Not built. Every disk lost during a backlog would leave positions that nobody holds. |
| a message for stalled positions, and a request for them when an origin returns (chosen) | All three cases pass. |

A lookup also forgot positions if their only holder had timed out. It now forgets them only if every member has answered.

The cost: positions that nobody holds can stay while their origin lives. That needs a feigned backlog, or an origin that loses its disk
during a backlog and returns before it counts as dead. A decider forgets them after one lookup, which asks every member, and can learn
them again on a new link.

## What P1 leaves to a feigned backlog

**The delay.** A node that feigned a backlog and answered nothing delayed every decision by 10,010 ms. Now it delays a decider's first,
and the later ones by 2 to 2.5 s. A node that is not ready keeps the full timeout. Otherwise the lookups of the last 2 to 10 s of a long
index rebuild would ignore an honest origin.

That does not lower the worst case. A node that answers after 9.9 s still delays every decision. A budget of waiting time would stop
it, and was not built: such a node is reachable, an overloaded honest origin looks the same, and P1 demands its copies.

**The cancellation** is not closed. Take an honest node that acknowledged a witness's events long ago and has them in its backlog, and
a compromised one that announces the same positions and signs the same entries when asked. The decider receives the same bytes from
both. P1 forbids the alert in the first case, so the second has none either. Event times do not help, since an event may be dated ahead.

Only a commitment that precedes the crossing separates the two, and it must be mandatory. None of these was built:

| commitment | obstacle |
| --- | --- |
| the signed head of the log's last chunk | It covers that chunk only. Heads are not chained. |
| the announcer hashes the backlog | It would read the whole backlog before its first live piece: up to 21 days for an empty neighbour. Each relay announces a different subset, which it does not hold. |
| deciders poll the origins for one | New positions could follow each poll, so every decider would poll every origin more often than every 5 s. |
| a Merkle mountain range over the log in each head | This would work. It changes heads, segments and proofs, needs the peaks of expired prefixes, and old logs have none. |

Even then, copies that arrive before a decider sees the crossing hide the episode. So a cancellation is only made visible: the decider
counts `witness_cancelled` and logs the origin, whose signed copies stay in its log. A test records this limit.

`may_restore_originals` stays. A mirror's restore is not announced, and no member of the site could answer a lookup for it.

## A review of the stalled positions

An answer named the logs, not the positions, that it had not searched. So one lost position made a decider forget all stalled positions of that
log, and a four-node test raised a false alert. An answer now lists the searched positions.

A timeout during an index rebuild also marked an origin as silent, so pending lookups would have ended the moment that it became ready. It
now sends refusals, which count as replies. The harness cannot prolong a rebuild, so that fault was found by reading.

Positions that nobody holds made a decider ask all members again and again: it forgot only stalled ones, and only if its lookup outlasted every
timeout before another decider's verdict. It now records in each round who has denied them, until they are announced anew or a holder answers.
The table gives the copy requests, and the slowest alert, for 30 episodes a second apart on 250 nodes in virtual time.

| | before | recorded at a lookup's end | recorded in each round (chosen) |
| --- | --- | --- | --- |
| heal of 84 nodes, stalled backlogs, a wipe every 5 s; nothing lost | 55 (160 ms) | 55 (160 ms) | 55 (160 ms) |
| one lost position, stalled | 4,230 (180 ms) | 4,230 (180 ms) | 4,495 (180 ms) |
| and a wipe every 5 s, the reference churn | 5,960 (200 ms) | 5,409 (200 ms) | 5,075 (190 ms) |
| and a wipe every second | 29,419 (1,520 ms) | 26,214 (1,520 ms) | 28,373 (330 ms) |
| the same on 60 nodes | 2,942 with the record disabled | 2,942 | 770 |
| one lost position, in transit throughout | 7,916 (180 ms) | 4,534 (180 ms) | 3,202 (180 ms) |

Each process that decides still asks all members once, and I take that for the cause of the fourth row. A message that retracts the positions
in the whole site would end it. That was not built: one decider that cannot reach the only holder would make all others forget them.

The record has a narrow risk. The origin must have lost its disk, and the last holder must pass the entries to a node that has denied them, and
then die before any lookup reaches it.

**The record was removed.** A denial is true only when it is sent. In a 20-node test, an origin denied its entries and then held them
again while they stayed in transit. The decider skipped it 10 s later, and raised a false alert. An expiry would only shorten that
period, and was not built. Without the record, 60 nodes send 4,132 requests with a wipe every second (slowest alert 1,150 ms), and
1,801 with the position in transit (180 ms). The test's limit of 1,080 requests was removed with the record. The code is in 5bff62b.
