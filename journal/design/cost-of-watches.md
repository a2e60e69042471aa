# The cost of watches under faults

## Problem

With a scanner, churn and a cut of 180 s, the dense fleet on 0.3.4 started 34 watches an episode and received 160 million watched facts. Without faults it needed 3.1 and 7 million.
The limit is one watch at the first owner, and one check of its verdict by another: about 100 facts an episode of `noisy_address`, or 6 million.

Counts from the harness are deterministic. Each "before" there is the same build with that one change disabled. Runs of processes are single runs on a host that compilers saturated, so only their counts are given.

## Defaults

The watches jumped within 10 s on all owners of one side, and on none of the other. Those owners' profiles had `select_items`, which costs nothing without a preview's default ([V144](../bugs/detection/V144-default-of-a-quiet-counter.md)).
The logs do not name the counter. Replays, a split site and moving partitions were the other guesses, and none fits a jump 45 s into the cut.

| option | result |
| --- | --- |
| **a gateway sheds only a counter with 128 waiting records** | built. It does not help with older gateways, or with a real flood |
| only a limit on the watches that need a default | not built. The busiest keys change first and would take it, and their facts are the cost |
| such a watch asks only the vessel, has a limit of its own, and ends with the default | built. 1,000 keys near a threshold, with a limit of 512: 770 watches before, 128 after, and no fact. But the candidates beyond the limit waited for the upload ([V146](../bugs/detection/V146-speculative-limit-drops-episodes.md)) |
| **the same, deferred and suspended like any other watch** | built. Every candidate gets a watch, which still loads no fact from the shore |

The next dense run, which still had that limit and also had other changes, started 8.7 watches an episode and received 58 million facts. It had no such jump.

## Sampled verdicts

A witness of 50 facts exceeds a verdict's 12 kB, so most of the ring's verdicts are samples, which an owner confirmed with a watch. Pages come newest first and the witness is the oldest part, so a new owner loaded the key's whole history.

| option | result |
| --- | --- |
| confirm it with the summaries | rejected. They count copies, so they are no lower bound |
| trust two deciders, or the former owner | rejected. It needs more verdicts, or a new signed message, and weakens the check |
| **fetch only the witness's sites and times** | built, without a new message. A key with 5,000 facts: 5,006 before, under 500 after |
| only the first owner that has not signed checks | not built. It would halve a handoff's checks, but each owner would have to follow the others' sites |
| **the first two ranks check, and the third when it moves up** | built. One of the two has not signed it |
| ask one claimant instead of up to three | not built. It saves little beside the check, and a false claim would cost another round |

Standbys also watched every key that was one event short, which precedes its episode by more than their wait. Now only the first rank does: 3 watches before, 1 after. A failover costs one more round trip.

Six ports of five nodes and three vessels, 80 s with all faults and a cut of 50 s, 4,959 episodes, none wrong. A check counts as a watch. The second column also has the change of defaults, which the first run did not trigger.

| | 0.3.4 | with checks, and no early standby |
| --- | --- | --- |
| watches started | 29,016 | 23,368 |
| watched facts | 2.02 million | 1.54 million |
| requests for proofs | 88,178 | 66,862 |
| verdicts | 11,747 | 10,915 |

## Busy keys

Some owners spent half of their thread in `build_witness` during the cut. A search returns the earliest witness in the index, and the decider awaits all pages back to it. So each page moved the witness back, and repeated the search.

| option | result |
| --- | --- |
| the decider skips the search while pages are due | rejected. It would still load everything, and the engine expects a search for each candidate that it has returned |
| **a fact enters the index when all sites have sent its time** | built. A key with 30,000 facts in two sites: 30,019 facts and 16 searches before, 7,772 and 1 after |
| pause the pages and the new facts once there is a witness | not built. A standby needs the pages to confirm a sample, and a new fact may be a copy that refutes the witness |

During a cut most samples name an unreachable site, so a new owner must decide their episodes again. Awaiting the heal would let a false sample cancel an episode until then. They have queues of their own, of which 16 run at a time instead of 256.

## The heal

In that next dense run, 4,116 of the alerts that took over 5 s were decided 25 to 30 s after the heal, against 546 to 978 in each 5 s before. The owners still read the mirrors of the cut ([V145](../bugs/detection/V145-stale-feeds-after-a-heal.md)).

The first version also hurried a feed that a starting owner had just taken from a mirror. In a site of one node, the server's own verdict has no attestation, so that cost a watch, and an existing test failed. A mirror that has served for under 10 s now keeps the long interval.

## What remains

- Rounding still starts watches in vain, and standbys early, where a site has over 8 events of one counter. So do replays, which the summaries count twice. The six ports ended with 4,600 open watches.
- The smaller side of a cut counts the unreachable sites in its bound, and searches each such masked episode again at every new fact: 13,000 of 79,000 searches there.
- A watch that already has older facts, and then gains a site or a new link, can still load that site's whole history of a busy key.
- The rank that leaves a check to the others must make it when it moves up, which is when a cut makes it fail.
