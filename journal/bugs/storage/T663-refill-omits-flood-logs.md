# T663: a vessel's refill raises false alerts for one flooding host that logs to two collectors
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_that_lacks_a_flood_log_makes_no_copy_a_second_source`, `a_refill_completes_if_its_missing_flood_log_is_revoked`, `a_refill_completes_if_its_missing_flood_log_expires`
- Rerun: `refill_omits_flood_logs` failed before and passes now. `refill_copy`, `refill_stale_mirror`, `vessel_refill` and `emptied_vessel_one_host` pass
- Cost: a refill is complete only when its flood logs have arrived, so on board the scores and the refilled episodes without two hosts wait longer. No format or protocol change
- Upgrade: a vessel whose gateway runs 0.2.2 can still raise these alerts

[T365](T365-refill-makes-one-host-two-sources.md)'s fix recorded only the evidence logs as a refill's positions. Flood logs travel last, and only they show that the first collector also holds the events that the second has copied.
The refill counted as complete without them.

The positions now include flood logs. The announcement of the backlog still omits them, so alerts of new events wait no longer than before. Mirrors already offered flood logs, and named their expired chunks.

A node knew of revoked positions only in logs that it held, so a flood log that was revoked before its arrival would have been awaited for ever. A refill now also ends if all that it lacks is revoked, which the node
tells from the certificates of the origin's other refilled logs. If it holds none of those, or one has a key that is not revoked, it still waits, and the shore decides.
