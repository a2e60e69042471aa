# The switch of the ring to summaries

## The problem

[Summaries and watches](summaries.md) ran in shadow mode, and the ring still decided from feeds of all facts. Settlement bounded the load of those feeds, and
was the cause of [J5](../bugs/storage/J5-false-records.md) and [N13](../bugs/detection/N13-rolling-restart.md). **1a62c425 is the last commit with the old ring,**
settlement, inventories, shadow mode and watches on demand. There was no period with both as real modes: the simulator passed its first 60 seeds on the new one.

## What replaced what

| the old ring | now | why |
| --- | --- | --- |
| settlement decides what a new owner loads | it loads all summaries, and asks for the verdicts that sites claim | nothing that one node writes can hide an episode |
| checkpoints and resumption of a feed | a new link starts the feed again | records are states, so repeating them is harmless |
| a scan is a gap | a watch's missing pages are a gap, for connected sites only. A site with incomplete summaries is asked for copies | no site's answer is awaited |
| the owner sees a backlog in its facts | the holder reports `ReceivingBacklog` | a saturated record does not change |
| the owner records when each fact arrived | the holder sends that with the proof | a page says nothing about arrival. The delay is now also known after a handoff |
| facts expire below a low watermark | the index is emptied when ended watches make up half of it, and the others load again | the index cannot delete one key |
| a holder with a failed disk still relays facts | it reports `Degraded`, and after 1.5 s the owner tries each other holder once | two feeds of one site would double its counts, and proofs need one link |

The owner's engine has a part of the facts of windows next to a watched one, so the decider takes only candidates whose watch has started.

A watch starts after the wait by rank. At most 256 watches of one rule await their first answer. Without that limit a handoff would request every old verdict at once,
the requests would time out in their own queue, and the owner would fetch and decide those episodes again.

## How much of the wait by rank is served

| the decider waits | result |
| --- | --- |
| nothing that the watch has waited | not kept, by reading: ranks whose proofs wait for the same signature from a vessel would all decide at once |
| the rest, and at least half of its whole wait | p99 3,805 ms when the uplink's mirror dies (9 seeds), and 3,271 ms over 54 seeds. The test allows 3,300 |
| what remains since the evidence last changed, and at least half of the wait by rank (chosen) | 2,928 and 3,103 ms |
| the old ring | 3,145 and 3,040 ms |

In those runs the ring rescues a vessel's own episode while the vessel's request for copies is stuck in the failover. The time in a gap now counts toward the 1.3 s
that the ring leaves to the vessel. The p99 of 9 seeds is noisy: on the old ring it ranged from 2,681 to 3,202 ms between groups of seeds, and now from 2,765 to 3,569.

Two wrong guesses preceded that, and neither changed a single latency there. One was the 800 ms that stored records wait for other sites' lists of decided episodes; that wait now applies
only while such a list may be missing. The other was that `ReceivingBacklog` went to all owners and not only to those of the backlog's keys; it now goes to those.

## What the tests found

- After a clock step was corrected, a holder ignored new facts until its next checkpoint, because their day had expired in its table. It now follows the retention start at once.
- A slice of a snapshot was one batch of 16 kB, a small part of a slice of a rebuild, and the two took turns. It is now six batches.
- [N100](../bugs/detection/N100-new-flood-log-looks-lost.md), a race in the request for copies.

## Results

| | old ring | new |
| --- | --- | --- |
| a rolling restart of three ports with 1.2 million events, p99 (real processes; the old figure is 0.2.3's maximum) | 79 s | 1.4 s |
| 300 simulator seeds with revocations, packs, old events and lost disks: p99 ashore; by satellite; near faults | 2.2; 2.5; 5.2 s | 1.9; 2.4; 3.4 s |
| the same, medians | 124; 411; 393 ms | 153; 431; 393 ms |
| 200 seeds with `handoffs` alone, p99 near faults | | 3.4 s |
| 24 real nodes against 0.2.3, side by side on a saturated host: p99 ashore; by satellite | 193; 496 ms | 227; 613 ms |
| the same: bytes to other sites for a matching event | 567 | 465 |

The two sets of simulator runs are from different commits, so other changes are in that difference. The median ashore is higher because an attack that arrives at once needs a watch's round trip.

**The goal of 60 B is missed, and the ring is no longer the reason.** Counters at the receivers, in a build for this measurement, split 400 B an event as follows. Every key was new, which is the worst case for summaries.

| mirrors' logs | uplinks | proofs | summaries | verdicts on feeds | watches | other messages | packets' overhead | not received by a node: the console |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 131 | 12 | 44 | 26 | 23 | 5 | 6 | 65 | 90 |

Proofs and verdicts follow the 6 alerts a second, at 3 kB a verdict, and the mirrors' logs include those too. The next steps are to let only the first owner fetch proofs before its turn, and to send a verdict only to owners that watch it.

## What got worse

- A change of a rule that release 0.2 published has no signed history. Settlement kept the ring from evaluating its past; now the ring raises all its retained episodes,
  as retroactive alerts. Skipping old windows would miss late evidence of an episode that both packs have, which is required.
- An owner ignores a verdict that the feed's holder has signed itself, because that holder might never log it. If no other site has the verdict, a new owner decides the episode once more.
  Settlement limited that to recent episodes.
- A key with one source is never decided, so three owners watch it until its window expires, and a new owner fetches it again.
- A new rule pack restarts all feeds at once.
