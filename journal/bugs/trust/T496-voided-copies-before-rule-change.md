# T496: a port never finds the episodes that voided copies hid, if the rule has changed since
- Class: L
- State: fixed
- Found by: an operator tester of 0.2.1, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `an_episode_that_voided_copies_hid_is_found_although_its_rule_has_changed_since`
- Rerun: `voided_copies_before_change` failed for the tester and passes now
- Cost: a revocation that voids stored evidence makes its site evaluate all its history under the current rules. After a threshold was lowered, that lists earlier episodes as retroactive alerts

The evaluation after a revocation began one timespan before each rule's last change. T307 reopened the older episodes that had a verdict, but a hidden one has none.

If the revocation voids evidence that the node holds, the evaluation now begins at the oldest fact. An ordinary revocation voids none, and behaves as before.
Limiting it to the keys of the voided evidence was rejected: a compromised node chooses how many those are, and each would be a queued candidate.
