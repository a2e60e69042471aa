# T550: an ordered rule with `or` takes one inner episode for two steps
- Class: W
- State: fixed
- Found by: a fixer, a model, from reading
- Test: `crates/hmesh-correlate/tests/correlate/nesting.rs`: `an_alternative_that_lists_an_inner_rule_twice_needs_two_of_its_episodes`
- Rerun: it has no check. The test failed before the fix
- Cost: none known
- Upgrade: such a rule needs two episodes of a correlation that it lists twice

`rules: [scan, scan, login]` with `condition: scan or login` alerted on one scan. Each alternative is compiled as a stage of its own, which did not know which of its
inputs are correlations, and so never got the counter of [T57](T57-nested-rules.md). It now takes that from the whole rule.
