# T367: an emptied vessel whose first mirror is behind is not refilled while that uplink lasts
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_mirror_refills_a_vessel_with_what_it_gets_from_another_mirror_later`
- Rerun: `refill_stale_mirror` failed before and passes now
- Cost: a mirror sends a gateway one `Omit` after it has received a backlog or a new log of that vessel from another mirror

The gateway requested only what the mirror had held at the subscription. A mirror already recorded what other mirrors supplied later, to spare the gateway duplicate uploads.
It now names those positions once their transfer has ended, and the gateway requests the ones that its vessel lacks.
