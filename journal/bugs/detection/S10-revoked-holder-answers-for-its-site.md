# S10: a holder that has just been revoked answers for its site without the members that refuse it
- Class: W
- State: fixed
- Found by: the simulator, default seed 249
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_revoked_holder_does_not_answer_without_the_member_that_refuses_it`
- Cost: one datagram for each ping under a revoked key, at a limited rate

This is a remainder of [N30](N30-copy-during-replication-lag.md). Hosts 0 to 2 are one shore site, and host 0 has all the events.

| time | event |
| --- | --- |
| 8.8 s | host 0's outbound entries start to lag by up to 45 s |
| 27.2 s | an operator revokes host 2 at host 0. |
| 28.1 s | host 2's link to host 0 fails |
| 28.7 s | host 4, a ring owner in another site, asks host 2 for copies. Host 2 no longer counts the lagging member as reachable, and answers "complete, no copies". Host 4 decides |

To host 2, a member that refuses it looks like one that has failed, and a failed member must not delay an alert. The decider can still reach host 0, so the checker is right.

A member now answers such a ping with a refusal, and the holder awaits it like any member that has not confirmed its log ends. [Awaiting copies](../../design/awaiting-copies.md#confirmation-instead-of-silence) has the rule.
