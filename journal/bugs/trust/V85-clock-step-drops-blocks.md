# V85: a node whose clock steps ahead serves an empty block list
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_step_of_a_node_s_clock_or_of_its_two_neighbours_does_not_change_the_time_of_its_blocks`
- Cost: none
- Remaining: a node that starts with a fast clock and has had no two peers since, or most of whose peers' clocks step ahead with its own
- Expected failure: `a_leaf_whose_clock_steps_with_those_of_its_neighbours_has_the_time_of_its_site`

The list was empty for up to a second after the step, and throughout a cut.

The route subtracted the last tick's error from a fresh wall clock, and the error was forgotten with the links.

The fleet's time is now an offset from the uptime. The last median has a vote in the next, so without peers the earlier of it and the wall clock counts.
