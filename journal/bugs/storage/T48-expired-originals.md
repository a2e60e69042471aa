# T48: originals expire before their copies, and a replaced disk raises false alerts
- Class: W
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `copies_that_outlive_their_originals_are_no_second_source`
- Rerun: the ported `expired_originals` failed before (5 false alerts) and passes now
- Cost: an episode with two sources only by node is no longer decided once its evidence is older than its site's retention period plus the rule's timespan

Chunks expire by their newest entry, so a quiet node kept copies after the busy node's originals were gone. A new node evaluated them, and
found two sources.

A decider now drops a witness that has two sources only by node if any of it is old enough for a peer to have expired an original
(`may_have_expired_copies`). A new node has the time from its first link, before any evidence.

The check was ported: events of two hosts are two sources in 0.2, so every line of the attack now names one host.
