# Asking for copies

## Problem

A flooded node withholds most events, so a decider cannot see whether a second node's event is a copy of one. Release 0.2.3 guessed from host names: a flooded node had every event of the hosts that it
reported, and no other. Each guess was wrong in one direction, and each repair moved the error.

| guess | wrong answer |
| --- | --- |
| It has the events of its hosts | misses a second host with the same label ([T79](../bugs/detection/T79-flood-hides-host-with-same-label.md)), and another entity's episodes under a new rule ([T667](../bugs/detection/T667-new-rule-inherits-flood-of-other-entity.md)) |
| It has no others | alerts on a replay without hosts ([N1](../bugs/detection/N1-hostless-flood-replayed.md)), under a relay's alias ([T80](../bugs/detection/T80-relay-renames-host.md)) and under a new rule ([T666](../bugs/detection/T666-new-rule-decided-before-withheld-events.md)) |

The pairs of histories have equal published entries, so only the flooded node can tell them apart.

## Choice

Before its verdict, a decider sends the time and fingerprint of each event of its witness. The origin reads its withheld logs at those times, appends the matches to its flood log, and answers with their
proof. The decider evaluates the witness again with them. The tests for two sources no longer know of floods.

A request descends through three scopes, and each step asks only what its own index suggests:

| scope | who answers | whom it asks |
| --- | --- | --- |
| fleet | an owner of the key | every shore site; the vessels with one of the events, a flood, a lag, or facts that it has not loaded |
| site | a holder | the flooded nodes; the witness's nodes that have any flood log; for a new rule, all that have one. A mirror asks the vessel itself while that has a backlog, if it is a new mirror, or if the events are not recent |
| node | the origin | its withheld logs |

A witness of two hosts asks only its own flooded nodes, so an ordinary attack on two hosts sends nothing.

| question | choice | rejected |
| --- | --- | --- |
| What is the answer? | signed proofs, which the decider indexes at once | positions: the flood log crosses an uplink last, so the decider would wait behind the flood. Unsigned facts: any relay could hide an episode |
| How does the origin find an event? | it keeps the time range of each 1,024 entries in memory, and reads only those blocks | an index of withheld events, which costs every event. The store's own ranges cover whole segments of up to 80,000 chunks |
| Does it need the rule? | yes, because a sum's facts hash the amount into the fingerprint. Without the rule it refuses, and is asked again | the observation's fingerprint, which the ring's facts do not have |
| How many rounds? | a request also lists up to 512 other events of the window that a flooded node has not published | the witness alone: each refutation exposes the next witness, at a satellite round trip each |
| How many nodes? | 16 for each site, or all that share events: the key's flooded nodes that share the most first | all: a scanner without host names floods 6,000, and every site decides its episode |
| What if it does not answer? | a node that seems connected is asked again for 30 s. One that is down or cut off is not awaited | deciding after one timeout, which makes overload a false alert |

## What failed

- The first version evaluated a witness by node ids, so two keys with one name were one node and refuted their own episode.
- A vessel's decider now needs a round trip to the shore, so the ring's owner decided the same episode too. It waits one round trip longer.
- By reading: a request whose time had run out was refused. On a path over two satellites the origin then never searched, and no repeat could succeed. It now goes on, and the next one finds the copies published.
- Listing the other events only after a first refutation took a third round, and `a_flood_hides_no_event_of_another_node` exceeded 5 s. That saving is now limited to witnesses of two hosts, which scanners have.
- By reading: any deleted withheld log refuted every late witness by node of its time, whatever the key. It now does so only for the flooded key, or before the rule's change ([T770](../bugs/detection/T770-copies-derived-before-the-thinned-logs.md)).
- Repeat summaries broke it as they broke the attempt of 0.2.2 ([T570](../bugs/inputs/T570-summary-of-withheld-events.md)).

## Results and cost

In the simulator, 4 of the first 60 seeds with copied floods failed before, and 1 after. That one is [N24](../bugs/detection/N24-single-source-that-lacks-withheld-events.md). Of 300 seeds with floods, copies, shared ids and declared hosts, it and one more missed an episode for that reason.
The p99 of those 300 was 2.2 s in a site and 1.8 s over a satellite, in simulated time.

- About 1,100 lines of protocol code replace 100 of the evaluator and the wait for a pass.
- A witness by node waits for a round trip to the key's owner, which on a vessel is a satellite's.
- If the flooded node is down, cut off or runs 0.2.3, its copies stay unknown. One host's copy at another node can then alert, where 0.2.3 guessed right for a named host.
- A witness of over 8,192 facts asks only about its newest ones.
- `rules backtest` cannot ask, so under a new rule it can list a copy of a withheld event as a second source.
