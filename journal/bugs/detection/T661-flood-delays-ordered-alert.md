# T661: a flood of a later step delays an ordered rule's alert for minutes
- Class: P
- State: partly fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-correlate/tests/correlate/thinning.rs`: `a_flood_of_a_nested_later_step_completes_an_ordered_episode_within_the_longest_pause`
- Rerun: none
- Cost: one published event every 20 s for a flood of a nested last step, and every 2 minutes for a nested middle step
- Remaining: if the flooded step is a correlation between two other steps, and all three fall within 1% of the timespan, the alert can take 2 minutes instead of 10. The guarantees make that episode optional
- Expected failure: `a_flood_of_a_nested_middle_step_completes_an_ordered_episode_within_the_longest_pause`

A nested step needs no whole set. The slice's first set already meets the inner condition, so the inner rule matches at any later event, and the newest one is enough.

Releasing one event every 20 s for every nested later step was tried first. A password guesser floods a middle step of the built-in pack, so the scanner of
`the_builtin_pack_thins_a_scanner_but_publishes_its_login_at_once` cost 625 events an hour, where the test allows 500. Middle steps therefore get the longer interval.

## Up to release 0.2.3

The first set of a slice precedes the other node's step, so only the newest set completes the episode. That was released at a pause, at the end of the slice, or every 10 minutes.

If a detection rule is a later step of an ordered rule, its flood is now released 20 s after the first withheld event.

The first attempt did so for nested steps too. With the built-in pack, a scanner then cost 3,004 of its 36,000 events an hour, where the test allows 500. A scanner reaches every collector, so that was undone.
