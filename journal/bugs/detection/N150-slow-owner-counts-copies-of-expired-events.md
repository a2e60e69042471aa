# N150: an owner whose clock is slow counts the copies of expired events as a second source
- Class: W
- State: open
- Found by: the simulator, default seed 198 of a build shortly before a784b4a7, which numbers its features differently, with and without leaves
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_owner_with_a_slow_clock_counts_no_copy_of_an_expired_event`, an expected failure
- Cost: none, since nothing has changed
- Remaining: a false alert by node, if a vessel returns from an outage longer than the retention period and an owner's clock is slow by more than the age by which the evidence has expired

The retention period was 60 s, and the vessel returned 300 s after the events. Two owners gave the episode up for its expiry gap. The third had a clock that was 25 minutes slow, so it saw no gap, and decided.
The test shows the cause: the chunk with the originals has expired on board, and later events have kept the chunk with the copies.

The gap could end by the median of the peers' clocks. That is not done, because one site with wrong clocks is the median in a fleet of two, and would then stop all alerts by node.
A better fix is that a site sends the time before which it has deleted evidence with every backlog, as it does after a raise of its retention period.
