# V98: two holders with fast clocks make leaves with right clocks serve an empty block list
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_step_of_a_node_s_clock_or_of_its_two_neighbours_does_not_change_the_time_of_its_blocks`
- Cost: none
- Remaining: a leaf that starts under two such holders, or that has a third, takes their time
- Expected failure: `a_leaf_that_starts_under_two_fast_holders_has_the_time_of_its_site`

A leaf has two links, so its two neighbours outvoted it.

The last median now has a vote too ([V85](V85-clock-step-drops-blocks.md)), and a tie goes to the earlier time.
