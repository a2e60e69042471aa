# T307: after `--void-history` of a source, a port does not decide again the episodes that hold without it
- Class: L
- State: fixed
- Found by: the second operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `an_episode_of_one_host_is_decided_again_without_a_voided_source`; `crates/hmesh-correlate/tests/correlate/contract.rs`: `a_reevaluation_returns_a_decided_episode_again`
- Rerun: `voided_source` failed before and passes now
- Cost: after a revocation that voids evidence of a site, its nodes check their stored verdicts once more, as they already did for episodes that they had forgotten

An attack on one host, or of a `site-local` entity, alerted on the evidence of nodes X and A and went on at B. After X was voided, a console that was down or
emptied listed 1 to 4 of 12 such episodes as verified, although A and B alone meet the condition.

A revocation reopened only the episodes whose verdict X had signed. Those whose verdict cites X stayed marked as decided in the engine, and the ring leaves them to the port.

`Engine::reevaluate_facts` now forgets which episodes are decided. The decider then checks their verdicts, and an acceptable one cancels the candidate as before.

That alone failed for events older than the rule's last change, which a reevaluation omits. So the reporter, which reads every stored verdict after a
revocation, also reopens the episode of each verdict that cites voided evidence. The first part is still needed: it is in the index's checkpoint, and it covers a verdict
whose sample omits X.
