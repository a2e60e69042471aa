# V45: muted and single-source alerts block after `duration` is raised, or `respond` is added
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_suppression_outlasts_the_blocks_of_a_longer_duration_and_a_vessel_applies_its_own`; `block_model.rs`
- Cost: the fleet's mutes and marks stay on every node for the retention period
- Remaining: after `respond` is added, a shore site that no console reaches blocks for muted alerts until one does
- Expected failure: `crates/hmesh-alerts/src/tests/sharing.rs`: `a_mute_reaches_the_shore_sites_before_its_rule_has_a_response`

A suppression carried an expiry from the `duration` of its time, while a block's end follows the pack in use. And a mute went to the fleet's logs only once its rule responded, so a cut-off vessel ignored a mute that it listed.

A suppression is now kept for the longest `duration` of the pack in use and the retention period. A vessel also applies the mutes and marks of its own scope. A verdict that a new pack makes relevant is copied after 1.5 s, in which a console shares its mutes.
