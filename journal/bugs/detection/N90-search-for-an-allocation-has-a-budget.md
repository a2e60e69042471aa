# N90: the search that divides a millisecond among ordered steps has a budget
- Class: W
- State: partly fixed
- Found by: construction, with the fix of [N71](N71-further-event-removes-an-ordered-episode.md)
- Test: `two_inner_counts_divide_a_millisecond_that_has_no_event_to_spare`; `two_inner_sums_divide_a_millisecond_that_has_no_amount_to_spare`, an expected failure; `only_a_search_that_exhausts_its_budget_is_reported`; `the_console_lists_a_rule_whose_search_was_abandoned`
- Cost: none. Release 0.3.1 misses these episodes too
- Remaining: a missed alert, never a false one, and never a silent one. It needs inner correlations other than counts that compete for many unequal events of one millisecond, with almost none to spare
- Workaround: make the steps' detection rules disjoint. `hmesh rules check` warns if they share one

For two `value_sum` steps over the same events this is the partition problem, which is NP-hard. An unbounded search would let one sender stop a node.
So the search for one run of steps ends after evaluating 2^18 entries, plus 256 for each entry of the millisecond. Beyond that budget, a further event can also change the result either way.

Steps that are counts are divided by a maximum flow (`counter/flow.rs`), which has no budget: detection rules, `event_count`, a `value_count` or `temporal` to which each event adds one value, and sums whose terms are equal.
The search remains for unequal terms (partition), for events with several counted values (disjoint set covers), for deeper nesting, and for the choice among the groups of inner rules with further `group-by` fields (set packing).
Those steps are searched first, and the flow gets what they leave.
With two sums and no amount to spare, the search divided all of 10 random cases of 14 events, 8 of 16 events, 4 of 18 events, and none of 20.

A search that ends at its budget is logged with its entity, and listed as the problem `search_abandoned`. `rules check` warns of an inner sum that shares a detection rule with another inner correlation.
Refusing rules cannot replace that. Whether two detection rules match one event, and whether a field is an array, shows only in the events. A complete refusal would therefore exclude the built-in `brute_force_then_login`, and a sum of inbound bytes followed by one of outbound bytes.
