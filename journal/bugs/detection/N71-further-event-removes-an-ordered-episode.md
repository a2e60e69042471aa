# N71: a further event of the same millisecond removes an episode of a nested ordered rule
- Class: W
- State: open
- Found by: a property test, with `HMESH_SEED_FACTOR=8`
- Test: `a_further_event_in_the_millisecond_of_two_inner_matches_removes_no_episode`, an expected failure
- Cost: none, since nothing has changed
- Remaining: a missed alert, depending on the order of arrival. It needs two inner matches in one millisecond, each with several events there that other steps could use

This follows from the cost of [T57](T57-nested-rules.md): a match reserves all shared events of its millisecond, and a chain has one such match in a millisecond.
If the second match has one shared event, the episode exists. With two, it does not. An alert that was decided between their arrivals is true, and stays.

At seed 972, `hidden_facts_count_only_after_they_become_visible` failed on this case, which shrank to nine events. The naive evaluator had the episode after one batch, and not after a later one.
The test compared the engine's cumulative findings with the last batch's episodes. It now compares them, still for equality, with the episodes of all batches so far.
