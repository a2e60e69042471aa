# V78: one block dated by a fast clock reverses later commands of other values
- Class: L
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/blocks.rs`: `a_command_that_a_fast_clock_dated_delays_the_dates_of_its_own_values_only`
- Cost: `hmesh unblock` sends its values twice
- Remaining: the commands of the values that the fast clock has named are still dated after it

Every command was dated after the newest that its server held. After one block from a clock that was a day ahead, two sides' commands were ordered by their counts for a day, and every unblock ended that day's automatic blocks.

A command is now dated after the records of its own values only.
