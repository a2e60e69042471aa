# T551: an emptied vessel without an uplink serves scores that lack its earlier evidence
- Class: W
- State: a limit
- Found by: the fixer of T74, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `an_emptied_vessel_without_an_uplink_says_that_its_scores_may_be_incomplete`, `no_node_serves_a_partial_score_during_an_interrupted_refill`
- Cost: one state value, `site-completeness`
- Remaining: a vessel that has lost all its disks serves scores without its earlier evidence until it reaches a mirror, with `"complete":false`. So does a new vessel, and one that was upgraded at sea, until its first contact

An emptied vessel and a new one have the same disks and the same inputs, and the new one must serve scores while it is cut off. Both say that their scores and lookups may be incomplete, until a mirror has answered the request for a refill ([completeness](../../design/completeness.md)). Up to 0.3.3, 10 s of contact sufficed (V26).
The 503 of an interrupted refill now ends with the offer's newest event, and not a day after its start.

## Until 0.2.3

This is the rest of [T74](../rules/T74-emptied-vessel-site-local-episodes.md). Before the first contact it has no fix. An emptied vessel and a new one have the same disks and the same inputs,
and the new one must serve scores while it is cut off.

During an interrupted refill the vessel does know. A node now serves no score that the missing evidence could change. Inputs accept events up to a day ahead,
so it stores that bound with the refill's positions, and serves the windows that start later.
