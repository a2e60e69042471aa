# T57: nested rules give false and missed alerts
- Class: W
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/nesting.rs`: `no_event_that_an_inner_match_needs_serves_a_later_step_of_its_millisecond`, `the_events_of_an_inner_match_serve_a_chain_that_does_not_use_it`, `an_ordered_rule_of_six_steps_that_repeats_an_inner_rule_with_groups_is_refused`, `long_ordered_rules_have_the_naive_score`
- Cost: a search for a [division of a millisecond's events](../../design/ordered-steps.md). Up to 0.3.1 a match reserved all that it shared, which caused [N71](N71-further-event-removes-an-ordered-episode.md)
- Remaining: a published pack that has the refused kind of rule keeps it, with the old count, until its next publication

The failed reservation below took the events from every chain. Now the counter advances once without the match, and once from a copy of its former state with the match and without its events.
The two sets of chains are merged. So `[scan, b, b]` still alerts from an earlier scan, and more evidence undoes no chain. A proof is still accepted if it holds as release 0.2 counted.

The long rule has no counter that is both exact and fast, so it is refused at load.

## Up to release 0.2.3

One scan counted as three, one event served two ordered steps, a slow scan on three nodes had one source, and a loopback address formed
an inner group.

An inner group matched at every further event, under an event number of its own. The test for two sources covered only the outer
timespan, and only the outer `group-by` was checked for placeholders.

A sum now counts an inner group once for each window of the inner rule, at its newest match. Counting the *first* match was rejected by
reasoning: more evidence would move it earlier and lower the score, so a witness could exceed the exact score. In an ordered rule, a match
that needs an event of its millisecond that another step could use takes that event. Each listed correlation's events are tested for two
sources at each of its matches. Testing everything over the whole horizon was rejected: an old login that is no evidence would be a source.

An ordered rule that listed one inner correlation twice took two matches of one episode. Each such step now needs another group or window.
The counter keeps each chain of steps that some later matches could extend when they extend no chain that starts later. That is exact, but
exponential in the steps, so it serves rules of up to five. A verdict of 0.2.0 has the same format, and must not be dropped
([T196](../storage/T196-upgrade-drops-nested-verdicts.md)), so a proof may meet either definition. The oracle lacks this clause, as no workload has such a rule.

Longer rules have a counter of their own if each repeated correlation has one group. Only its current window can match again, so a chain has no choice of episodes, and a bipartite matching assigns the events of a millisecond.

For the other long rules the exact counter was tried, with resources that expire and with events of equal steps taken in one order. It passed the tests. But 600 events in 20 bursts
did not finish within 30 s under either of two rules of 20 and 22 steps, and that would stop the node for all rules. Requiring another window for each step would miss two groups of one window, which alert rightly today.

For a match that needs several events of one millisecond, a reservation was tried in code: the match takes a minimal set of the shared events, and those serve no other step. It passed the expected-failure test, but
lost true alerts, because it reserves the events even if no chain uses that match. Under `[scan, b, b]`, one scan and then three events of one millisecond that match both rules raised no alert, and
`long_ordered_rules_have_the_naive_score` got 2 instead of 4. An exact counter must choose the set for each chain, among all subsets of the millisecond's events; that was not tried.

The naive evaluator of the property tests and the oracle follow the other new definitions, and the former also this one. The oracle permits the new sources but does not
require them. An outer `gte: 0` missed nothing in the new property test.
