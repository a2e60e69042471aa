# N172: a late event does not bring an old finding into scope
- Class: L
- State: fixed
- Found by: the simulator, default seed 339 after the fix of [N101](N101-unknown-pack-clears-retroactive.md)
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `an_old_finding_is_listed_when_one_of_its_events_first_arrives_after_the_change`
- Cost: one more search for each copy of an event of such a finding

Once a search has reported a finding, the engine ignores further facts of the same node. If the finding was outside the scope of its rule's change, the event that makes it live started no search.
The decider now tells the engine when it drops a finding for that reason.
