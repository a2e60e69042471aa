# T840: the wait of a new rule lets a long pass hide a real episode
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model. New in 0.2.3, with [T666](T666-new-rule-decided-before-withheld-events.md)'s fix
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_new_rule_takes_a_node_for_flooded_only_with_its_own_entities`
- Rerun: none
- Cost: none

Fixed with [T667](T667-new-rule-inherits-flood-of-other-entity.md): neither the wait nor the pass can hide an episode any more.

## Up to release 0.2.3

After a flood of 800,000 events, 0.2.2 decided 10 of 10 real episodes of one host before the pass reached them. After floods of 20,000 and 200,000 it missed them, and now the long pass hides them too.

Those early decisions were T666's false alerts whenever the second collector had copies. That fix stays, because no copy may count as a source. T667 has the failed attempt at the common cause.
