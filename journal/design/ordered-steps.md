# Distinct events for the steps of an ordered rule

Property tests with eight times their usual seeds found two wrong answers: [N71](../bugs/detection/N71-further-event-removes-an-ordered-episode.md), a missed alert,
and [N70](../bugs/detection/N70-copies-of-release-0-1-serve-further-steps.md), a false one.

## One millisecond

A line counts at the start of its second, so ties are common. An inner match reserved every event of its millisecond that another step could use.
A further event enlarged the reservation, and could undo a chain.

Now consecutive steps share a millisecond if **some** division of its events serves them all. That is monotone, because the further event can stay unused.

| option | result |
| --- | --- |
| allow several reservations if they are disjoint | not built: an event that two inner rules match would still undo a chain |
| give each step one event, and the rest to the inner matches by priority | not built: monotone, but two inner rules that each need two of four events are missed |
| a bipartite matching or a flow | not built: exact for counts, but not for sums, caps or deeper nesting |
| search for disjoint minimal sets, with the inner counter as the test | chosen: one mechanism for every type, exact within a [budget](../bugs/detection/N90-search-for-an-allocation-has-a-budget.md) |

`counter/allocation.rs` finds a minimal set for the first step and recurses on the rest. On failure it branches on the first event of that set to do without.
Each feasible run of steps becomes a branch of the unchanged counters. If other steps repeat a correlation, the run is also searched without each group that it used.
The naive evaluator and the oracle share a separate search, which has no budget and none of the following shortcuts.

The test with two inner rules of 100 ports each corrected two guesses:

- Events sorted by class exhausted the budget at 5,000 events of 100 ports, since each port took a binary search. They now alternate between classes.
- Minimizing a witness tries many sets that are just too small, and the test took 9.7 s. With a lower bound of each match's events it took 1.9 s (dev profile, loaded host).

## Copies of release 0.1

Repeats were found for each listed rule separately, so two copies of one event could each count for another rule. `pairing.rs` pairs whole events of one second by
their *signature*, the set of their rules and values. The larger group of each signature counts, which is at least the larger group of each rule.

Equal signatures alone would count an event twice if a later pack recorded one more rule for it. So an event also pairs with one of the other release whose signature contains its own.
If an equal event arrives later in the second, the pair is dissolved and the smaller event counts.

Copies count as two events if neither signature contains the other, or if the smaller one has an earlier millisecond. Both need the two releases to have recorded different rules or values.
Counting one release for each second was rejected: it misses `[a, b]` if each release acknowledged one of the two.

## Stored verdicts

A chain of reservations is also a division, so 0.3.1's nested proofs hold as they are. Its proofs with events of both releases may not, although they were true. `Rule::supports_score` therefore also tries that release's count.

## Checks

All tests of `hmesh-correlate`'s `correlate` suite pass with `HMESH_SEED_FACTOR=8`. The five property tests of ordered steps, hidden facts and 0.1's copies also ran with a factor of 40.
One stopped, `long_ordered_rules_have_the_naive_score` at seed 5164. Its inner `risk_score` has a weight equal to its `gt` threshold, and the naive `f64` sum loses an older term of about 5e-18.
The engine keeps that term, and is right.
