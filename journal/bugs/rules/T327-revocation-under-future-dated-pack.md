# T327: under a future-dated pack, a revocation evaluates nothing again
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_voided_node_s_copies_hide_no_attack_under_a_pack_that_is_dated_ahead`
- Rerun: reproduced in the protocol harness only
- Cost: none known

The rest of T300. `Engine::reevaluate_facts` started one timespan before the rule's signed date, so an episode that a voided node's copies had hidden stayed hidden. It now uses the corrected time, as a change of rules does.
