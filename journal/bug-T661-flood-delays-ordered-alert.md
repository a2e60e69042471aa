# T661: a flood of a later step delays an ordered rule's alert for minutes
- Class: P
- State: partly fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-correlate/tests/correlate/thinning.rs`: `a_flood_of_a_later_step_completes_an_ordered_episode_within_the_longest_pause`; expected to fail: `a_flood_of_a_nested_later_step_completes_an_ordered_episode_within_the_longest_pause`
- Rerun: `ordered_flood_delay` failed for the tester and passes now, in 15 s
- Cost: a flood of such a step publishes its entity's newest sets every 20 s
- Remaining: if the flooded step is itself a correlation, the alert waits for a pause of the flood, 1% of the timespan or 10 minutes, whichever comes first

The first set of a slice precedes the other node's step, so only the newest set completes the episode. That was released at a pause, at the end of the slice, or every 10 minutes.

If a detection rule is a later step of an ordered rule, its flood is now released 20 s after the first withheld event.

The first attempt did so for nested steps too. With the built-in pack, a scanner then cost 3,004 of its 36,000 events an hour, where the test allows 500. A scanner reaches every collector, so that was undone.
