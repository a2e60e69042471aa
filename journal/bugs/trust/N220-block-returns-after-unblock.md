# N220: an automatic block that is dated ahead returns after its unblock
- Class: P
- State: open
- Found by: reading the code
- Test: `an_unblock_ends_a_later_verdict_of_an_episode_that_is_dated_ahead`, an expected failure
- Cost: none
- Remaining: if an episode's window and events are all in the future, a second verdict that is decided after the unblock blocks again. Unblock again, and correct the source's clock

Such a block counts as issued at its decision, since the time of its events would date later commands ahead. Two verdicts of the episode then have different issue times.

An unblock could name the episodes that it ends, which changes a signed format.
