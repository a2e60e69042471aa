# T551: an emptied vessel without an uplink serves scores that lack its earlier evidence
- Class: W
- State: open
- Found by: the fixer of T74, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/refill.rs`: `an_emptied_vessel_without_an_uplink_serves_no_partial_score`
- Rerun: it has no check
- Cost: none
- Remaining: a vessel that has lost all its disks serves scores without its earlier evidence until it reaches a mirror, and if that link fails during the refill. They are too low, never too high

This is the rest of [T74](bug-T74-emptied-vessel-site-local-episodes.md). Before the first contact it has no fix. An emptied vessel and a new one have the same disks and the same inputs,
and the new one must serve scores while it is cut off.

During an interrupted refill the vessel does know. It could answer 503 for the whole outage, also for new events. That was not tried.
