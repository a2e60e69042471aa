# T551: an emptied vessel without an uplink serves scores that lack its earlier evidence
- Class: W
- State: partly fixed
- Found by: the fixer of T74, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `no_node_serves_a_partial_score_during_an_interrupted_refill`, `archives_serve_scores_after_a_refill_of_evidence_below_the_floors_of_other_nodes`; expected to fail: `an_emptied_vessel_without_an_uplink_serves_no_partial_score`
- Rerun: it has no check. `refill_copy` and `vessel_refill` pass. `refill_never_completes` ended in an error once, after 60 s of 503 on a development build and a loaded machine; whether that refill was slow or stuck is unknown. A second run passed, with scores after 42 s
- Cost: availability. While a refill is incomplete, `/v1/score` on board answers 503 for windows that start less than a day after the refill's start. One more state value, `refill-newest`
- Remaining: a vessel that has lost all its disks serves scores without its earlier evidence until it reaches a mirror. They are too low, never too high
- Upgrade: a refill that began under 0.2.1 behaves as before. One from a mirror of 0.2.1 may never complete (T431), and those windows then keep the 503

This is the rest of [T74](bug-T74-emptied-vessel-site-local-episodes.md). Before the first contact it has no fix. An emptied vessel and a new one have the same disks and the same inputs,
and the new one must serve scores while it is cut off.

During an interrupted refill the vessel does know. A node now serves no score that the missing evidence could change. Inputs accept events up to a day ahead,
so it stores that bound with the refill's positions, and serves the windows that start later.
