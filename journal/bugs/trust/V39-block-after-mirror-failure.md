# V39: a vessel's command takes 13 s after one mirror fails
- Class: P
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/control_transfer.rs`: `a_vessel_s_block_leaves_at_once_after_the_failure_of_the_mirror_that_fetched_the_last`
- Cost: a command of up to 8 KiB may cross the uplink once for each mirror

The gateway served one mirror at a time, and kept it for 10 s after its last transfer, even without a link.

That rule now applies only to packs and large records, and only while the served mirror's link is active.
