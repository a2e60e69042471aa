# N220: an automatic block that is dated ahead returns after its unblock
- Class: P
- State: fixed
- Found by: reading the code
- Test: `an_unblock_ends_a_later_verdict_of_an_episode_that_is_dated_ahead`
- Cost: none

Such a block counts as issued at its decision, since the time of its events would date later commands ahead. Two verdicts of the episode then have different issue times.

An episode now has one block, with the earliest issue time of its verdicts.
