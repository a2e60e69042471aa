# Deferred candidates

A decider used to drop a candidate whose witness lay in a gap without an end, or that it had left to the ring. Only a listed event, such as a new fact or a revocation in its own site, brought it back.
Six earlier bugs were each an event missing from that list, and in [V6](../bugs/detection/V6-episode-left-to-nobody.md) both tiers dropped one episode.

Now only a verdict, expiry, the rule's scope or a search without a witness ends a candidate. Any other is deferred. It is in the index's checkpoint, and is searched again when it gets a fact, when the view or
the revocations change, and otherwise in turn with the masked candidates: four a second, with 10 s between passes.

None of these options was measured. They were rejected by reasoning.

| option | why not |
| --- | --- |
| a retry asks for the copies again | The refuting node is unreachable sooner or later, and the retry then raises the false alert that the first request had prevented. So a retry keeps the refutation, which is stored too, until a fact or a revocation arrives |
| the ring decides after 30 s whatever the site's server holds | A small server may lack the originals that its archives have. The wait ends only for a watch whose pages are complete |
| a retry awaits the gaps with a timeout again | It would poll for 30 s in every pass. A retry that meets the same gap is deferred at once |
| the site searches on among the events that the other site lacks | It takes one request for every few events of a stream that both sites have in full |

The ring's candidates are not stored. Its state is a cache, and a new owner evaluates the whole retention period.

## A decider that does not know the time

In seed 20081 of [N242](../bugs/detection/N242-failing-seeds-of-0.3.3.md), a vessel's deciders had given an episode up as expired. All then restarted, with empty disks or an old stored time, and searched before any peer had confirmed the time, so they saw no expiry gap.
Their request for copies was their first contact with the shore, and its answer came with the time. If its time has been corrected during the request, a decider now tests that gap again.
A first fix did so only for a witness that had avoided no other gap, and the gateway still decided.

The seed still fails, now at another member. The gateway announces no correction of under 10 minutes, which is ten times this seed's retention period. The alert is a true one, of an episode that expired that recently.

Taking the node's own clock while the time is unknown was rejected: a vessel that has never had an uplink, and whose clock is ahead, would raise no alert by node.
