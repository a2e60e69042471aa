# N70: copies that release 0.1 acknowledged serve further steps of an ordered rule
- Class: W
- State: fixed
- Found by: a property test, with `HMESH_SEED_FACTOR=8`
- Test: `copies_that_release_0_1_acknowledged_serve_no_further_step`, `an_ordered_rule_counts_each_larger_group_of_a_second_and_no_event_twice`, `a_copy_for_which_release_0_1_recorded_fewer_rules_serves_no_further_step`, `a_proof_of_release_0_3_1_with_events_that_may_be_copies_stays_valid`
- Cost: an ordered rule keeps 24 bytes for each event of the current second. A proof that holds as 0.3.1 counted still verifies, since a true one looks like a false one

A rule with an ordered stage now pairs whole events ([design](../../design/ordered-steps.md#copies-of-release-01)).

## Up to release 0.3.1

`VersionDeduplicator` lets the larger version's group count, for each listed rule and value separately. So an event can be a repeat for one rule and count for another.
A sum is still right, but an ordered rule needs distinct events. Let `x` match `a` and `b`, `y` match `a` and `c`, and `x'` and `y'` be their copies:

| order of fingerprints | counts for | repeat for |
| --- | --- | --- |
| `x` | `a`, `b` | |
| `y'` | `c` | `a` |
| `x'` | `a` | `b` |
| `y` | | `a`, `c` |

The counter sees three events, which serve `[a, b, c]`. Verification uses the same evaluator. By reading, 0.2.3 has the same code.

Seed 1020 of `copies_that_release_0_1_acknowledged_add_neither_score_nor_a_source` has `[a, a, inner, b]`, where `inner` counts values of `a`. Its extra episode happens to be true,
since seven events could serve those steps, and the naive evaluator lacks it because of [N71](N71-further-event-removes-an-ordered-episode.md).
Of 12,000 seeds, 7858 and 10080 fail too. Both have an ordered rule, and neither was shrunk.

These fixes were considered then:

| option | drawback |
| --- | --- |
| drop an event that is a repeat for any rule | both `y'` and `y` go, so `[a, c]` is missed |
| merge the groups that an event connects, as `event_count` does | `x` and `x'` count, and `y` does not |
| group events by all their rules and values | an event counts twice if the two releases recorded different rules for it |
| evaluate each version of a second separately, and merge the chains | probably right. It needs a second counter state at every nesting level, and stored proofs must stay valid |
