# T610: a rule that returns evaluates the whole retention period
- Class: W
- State: fixed
- Found by: a tester, a model. A regression of [T499](T499-rollback-loses-old-evidence.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `an_index_that_was_rebuilt_during_a_rule_s_absence_evaluates_entries_of_the_earlier_pack`, `a_rule_that_returns_evaluates_its_absence_and_no_earlier_episode`
- Cost: a rollback evaluates the whole retention period again at each site

The rule that returns is evaluated for all retained evidence, and the filter decides. An index no longer remembers removals. See [the scope of a rule change](../../design/rule-scope.md).

## Up to release 0.2.3

A rule that returned was derived as far back as before, and every derived fact was also evaluated. A threshold that had been lowered since then raised alerts for weeks of old activity.

An index remembers when the rule left the pack ([T611](T611-three-day-limit-restarts.md)). Facts from over one horizon before that are stored as evidence, and not evaluated.
In 0.2.2 that also skipped late events which arrived during the absence. The index now remembers the positions that it had at the removal, and evaluates every other entry, whatever its time.

Old episodes of two hosts came from the ring. An owner keeps a period for up to two hours after it was last needed, and loaded a returning rule for all of it.
It now first drops the periods that no unsettled entry needs. That is safe only because the absence's entries are unsettled again ([T710](T710-ring-skips-a-rules-absence.md)).

A rebuilt index has no positions, but each entry names the pack that matched it. It now also evaluates the entries whose pack lacked the rule, unless that pack is from over one horizon before the removal.

An entry of the earlier pack is the same whether it arrived before the removal or after it, and the logs have no arrival times. So the logs alone cannot tell which of those were evaluated, and evaluating all of them is the original bug.
Storing the positions outside the index would cover a rebuild on the same disk, and was not tried. Other triggers of old alerts are [T711](T711-empty-disk-evaluates-history.md).
