# V45: muted and single-source alerts block after `duration` is raised, or `respond` is added
- Class: W
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_suppression_outlasts_the_blocks_of_a_longer_duration_and_a_vessel_applies_its_own`, `a_port_that_reaches_no_console_has_the_earlier_mutes_when_a_pack_adds_a_response`; `block_model.rs`; `crates/hmesh-alerts/src/tests/sharing.rs`: `a_mute_reaches_the_shore_sites_before_its_rule_has_a_response`
- Cost: the fleet's mutes and marks stay on every node for the retention period. That includes those of rules without `respond`, which count toward a console's 10,000 entries

A suppression carried an expiry from the `duration` of its time, while a block's end follows the pack in use. And a mute went to the fleet's logs only once its rule responded, so a cut-off vessel ignored a mute that it listed.

A suppression is now kept for the longest `duration` of the pack in use and the retention period. A vessel also applies the mutes and marks of its own scope. A verdict that a new pack makes relevant is copied after 1.5 s, in which a console shares its mutes.

A shore site that reached no console when `respond` was added still blocked for muted alerts. A console now shares the mutes and marks of every rule. While no rule responds, they travel only
to the two holders of each shore site at which it subscribes, and the site's other nodes get them from those with the first such pack.
