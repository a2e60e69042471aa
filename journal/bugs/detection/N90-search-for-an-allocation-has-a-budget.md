# N90: the search that divides a millisecond among ordered steps has a budget
- Class: W
- State: open
- Found by: construction, with the fix of [N71](N71-further-event-removes-an-ordered-episode.md)
- Test: `two_inner_sums_divide_a_millisecond_that_has_no_amount_to_spare`, an expected failure
- Cost: none. Release 0.3.1 misses these episodes too
- Remaining: a missed alert, never a false one. It needs inner correlations that compete for many unequal events of one millisecond, with almost none to spare

For two `value_sum` steps over the same events this is the partition problem, which is NP-hard. An unbounded search would let one sender stop a node.
So the search for one run of steps ends after evaluating 2^18 entries, plus 256 for each entry of the millisecond. Beyond that budget, a further event can also change the result either way.

A flow network would be exact for inner `event_count` and `value_count` rules at any size. It was not built, since it would be a second mechanism and would not cover sums.
