# N102: a request for copies gives up on a saturated site whose link is reconnecting
- Class: W
- State: open
- Found by: the simulator: default seeds 3205 and 3353, and `extended` seed 109, on db584bb8
- Test: none but those seeds
- Cost: none
- Remaining: a copy counts as a second source by node if its original is in another site that is many seconds late, and that site's link is silent or reconnecting at the request's deadline

This is a remainder of [N30](N30-copy-during-replication-lag.md). The same three seeds fail in the same way with the ring on facts, so it does not come from the switch to summaries.

In each, `saturation` delays one site's entries by up to 45 s, and two nodes of another site get copies of its events 6 to 9 s later. Their site decides, and asks the key's owner. No index has the originals,
so the step toward the saturated site, or toward an owner in it, is not required. In seed 109 that link failed 0.4 s after the request and was back 1 s later, just after the deadline. The empty answer counted as complete.
In seed 3205 the owner had the proofs, and its answer did not arrive in time. Seed 3353 shows an empty answer after the same wait; its link was not traced.

The obvious fix is to require the step whenever the site is known to lag. It was not tried: a lagging site that is then cut off would delay alerts by node for 20 s, and every vessel with a backlog lags.
