# Gaps: one treatment of missing copies

## Problem

Two sources by node is the only test that more evidence can undo. About 30 fixed bugs asked the same question, "could the original of this copy be missing here?", and each
added a predicate to the decider. Release 0.2.3 had 15 of them, a search for a "wider" witness with four stages, a second search for refills and expiries, and seven
timers and flags in each candidate. Thirteen entries were still open. A predicate held back a whole witness, so each needed its own way to find another one, and several had none.

## Design

All copies of an event have one event time. So what is missing can be described as ranges of time, and `decider/gaps.rs` collects those for an episode. One search applies them
(`engine/scope.rs`), and one function without I/O says whether to decide or wait (`decide_or_wait`). What no index of the decider will ever hold, withheld events and other sites' copies, is asked for.

| option | finding |
| --- | --- |
| redefine a source as a host, a sender or a node | not built. An exhaustive model had been written for these before this work, and chose gaps |
| search twice: by host over all facts, by node over the facts outside gaps | not built. It needs a second mode of the evaluator, and the events outside the gaps must meet the threshold alone |
| search once, and let only the test by node ignore the events in gaps (chosen) | sound, since a node that lacks one of the other events lacks one of all. Events in gaps still count for the condition, which fixes [T494](../bugs/storage/T494-raised-retention-period.md). It is one flag in `KeyFact` |
| a gap for each origin | not built. It is sharper for a restore, but needs a phantom copy for each event and origin |

## Where the first plan was wrong

The plan was that gaps have only times, and that each ends 30 s after its supplier has become unreachable.

- **Expiry needs positions.** After a corrected clock, one expired event that was dated 8 hours ahead would hide every episode without two hosts for 8 hours. The record of survivors stays, as a gap with positions.
- **An interrupted upload or refill must not time out.** With a timeout, `an_upload_that_lacks_the_originals_of_one_host_raises_no_alert_ashore` and `an_interrupted_refill_makes_no_copy_a_second_source` raised false alerts.
  Both gaps now last until the heal. The other end has all the evidence and decides, so that costs only time. A site that had finished its upload leaves no gap.
- **A gap for a vessel's backlog was too coarse for witnesses that span sites.** Its times are unknown ashore, so each such alert waited 30 s, with 101 searches where `an_owner_waits_for_the_chunks_that_it_requested_first`
  allows 7. The request for copies now goes on to the vessel instead.
- **The audit stays.** Feeds carry no proofs, so forged copies could otherwise hide an episode. Its search now shares the one for gaps, and reads in slices.
- **The ring may not simply replace a shore site after 30 s.** A small server feeds it copies without originals. So a connected shore site keeps its episodes of one host.

So the code did not shrink by the 700 lines that were estimated. The decider and the engine lost 1,008 lines and gained 1,560, with the limit of [N10](../bugs/detection/N10-alert-storm.md), the states and their log.

## Asking for copies

A decider asks only in its turn, so a site of hundreds normally sends one request.

- Ring owners waited 600 ms for a site's own verdict, and a vessel's now takes a round trip more. Both then decided. The ring waits 700 ms more for a vessel's witness by node.
- A failing link ends the requests of all ranks at once. Four nodes wrote 755 verdicts for 400 episodes. Half of the wait by rank is now repeated after a slow answer.
- A holder that already had the refuting copies also asked a flooded node, and its answer missed the vessel's timeout. That raised a false alert in `a_refill_that_lacks_a_flood_log_makes_no_copy_a_second_source`. It now answers at once.
- A revocation can arrive between the proof and the verdict, which are now up to 2.5 s apart. One simulated seed counted revoked evidence. Any change of the revocations now repeats the search.
- A refuted witness stays the earliest one in the site's index. It is then treated as a gap over all times, so that a later witness by host is still found.

## Marking an alert

An unreachable node cannot be asked. The console repeats the request 8, 23, 83 and 683 s after an alert without two hosts, and in four rounds after a site's report shows a return, for the alerts since that site was last complete.

Copies of the verdict's events alone would also mark episodes that have a second source in another event. So the console then fetches the episode's facts from every site, asks the suspect for what it seems to lack, and marks only if no episode is left.

Nothing clears the mark. A tester sent events of two other hosts into the same window afterwards, and the episode's only alert still said `single_source`. Clearing it needs another annotation, and was not built.

Polling the holders' tables of changed keys was not built: it cannot see copies that arrived before a late verdict.

## Costs

- An alert without two hosts takes one round trip to the key's owner more, and reads up to 256 more facts. Alerts with two hosts pay nothing unless one of their nodes is flooded.
- In the simulator's failure of a vessel's mirror, whose events name no host, the p99 was 3,083 ms and the maximum 4,789 ms. On an earlier commit it was 3,493 ms once, above that test's 3,300 ms. The slow alerts waited for a lost request for copies.
- The record of survivors still travels on another stream than the entries. From reading, it does not cover those that overtake it after a lost packet.
