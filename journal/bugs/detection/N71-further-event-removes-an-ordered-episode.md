# N71: a further event of the same millisecond removes an episode of a nested ordered rule
- Class: W
- State: fixed
- Found by: a property test, with `HMESH_SEED_FACTOR=8`
- Test: `a_further_event_in_the_millisecond_of_two_inner_matches_removes_no_episode`, `the_score_of_a_nested_ordered_rule_is_exact_and_monotone_in_simultaneous_events`, `two_inner_rules_divide_a_burst_of_one_millisecond`
- Cost: a search in each millisecond in which an inner match needs events that another step could use. It has a budget ([N90](N90-search-for-an-allocation-has-a-budget.md))

Steps now share a millisecond if any division of its events serves them all ([design](../../design/ordered-steps.md)).

## Up to release 0.3.1

This follows from the cost of [T57](T57-nested-rules.md): a match reserves all shared events of its millisecond, and a chain has one such match in a millisecond.
If the second match has one shared event, the episode exists. With two, it does not. An alert that was decided between their arrivals is true, and stays.

At seed 972, `hidden_facts_count_only_after_they_become_visible` failed on this case, which shrank to nine events. The naive evaluator had the episode after one batch, and not after a later one.
The test compared the engine's cumulative findings with the last batch's episodes. In 0.3.1 it compared them with the episodes of all batches so far. The fix restores the stricter comparison.
