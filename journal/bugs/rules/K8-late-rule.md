# K8: a ring owner that gets a rule late settles its facts unevaluated
- Class: L
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `an_owner_that_gets_a_rule_three_hours_late_finds_its_episodes`
- Rerun: it has no check. The test passes on 0.2
- Cost: none known

Release 0.2 had fixed this. Only an owner with the proposer's pack confirms, a settlement names its pack, and a feed postpones the rules
that its holder lacks.
