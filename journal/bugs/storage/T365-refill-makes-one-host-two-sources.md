# T365: the refill of a vessel raises false alerts for one host that logs to two collectors
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `an_interrupted_refill_makes_no_copy_a_second_source`, `a_vessel_decides_its_new_evidence_during_an_interrupted_refill`
- Rerun: `refill_copy` and `refill_copy:interrupted` failed for the tester and pass now. `mixed_refill` and `mixed_vessel_refill` run 0.2.0 on either end of the uplink, and beside an upgraded gateway: no alert is lost
- Cost: on board, an episode that needs refilled events and names no two hosts waits for the end of the refill. If a part of the refill never arrives, only the ring decides it. One more state value, `refill-positions`, and a message inside the vessel, `RefillFollows`, which 0.2.0 skips
- Upgrade: a 0.2.0 node on a vessel whose upgraded gateway is being refilled can still raise these alerts

A regression of [T74](../rules/T74-emptied-vessel-site-local-episodes.md)'s fix. A refill arrives newest first, so the vessel held one collector's late events and another's early copies. Its deciders
awaited a backlog for only 30 s, and forgot one that had stalled. A refill takes much longer, and its link can fail for days.

The gateway now tells its site the positions of the refill, and each node stores them until all have arrived. Until then a witness that has one of them and no two hosts
waits. A witness of newer events alone is decided at once, as it was without a refill.
