# N102: a request for copies gives up on a saturated site whose link is reconnecting
- Class: W
- State: fixed
- Found by: the simulator: default seeds 3205 and 3353, and `extended` seed 109, on db584bb8
- Test: `crates/hmesh-sim/tests/simulation/false_alerts.rs`; `crates/hmesh-sim/tests/simulation/regressions.rs`: `a_saturated_port_is_awaited_while_its_links_reconnect`; `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_lagging_shore_site_is_awaited_while_its_links_are_silent`, `a_member_that_is_stopped_for_a_second_is_awaited`
- Cost: alerts by node wait up to 20 s if a lagging shore site is then cut off, and 1.5 s for a member that has just died

This is a remainder of [N30](N30-copy-during-replication-lag.md). The same three seeds fail in the same way with the ring on facts, so it does not come from the switch to summaries.

## Cause

In each, `saturation` delays one site's entries by up to 45 s, and two nodes of another site get copies of its events 6 to 9 s later. Their site decides, and asks the key's owner. No index has the originals,
so the step toward the saturated site, or toward an owner in it, was not required. It ended after about 2 s of silence, and the empty answer counted as complete.

A saturated node's links fail and reconnect every few seconds, and its first message on a new link is 2.25 s late. In seed 3205 the request left 0.4 s after such a handshake, and timed out before that message was due.

## Fix

Release 0.3.2 extended the step for a new link and for a lagging shore site, which did not lower the rate of false alerts in random seeds. It guessed that in seed 3155 a member had been unreachable for a moment.
The trace shows otherwise. That member's links failed 0.9 s after each subscription, because it sends frequent heartbeats only once it has read the subscription. No link lived for the 4.5 s of a request,
so the member timed out after 30 s as if it were stuck. A subscriber now pings a silent peer during the first 10 s.

[Round trips instead of deadlines](../../design/awaiting-copies.md#round-trips-instead-of-deadlines) has the rule that replaced the extensions. [N160](N160-new-route-found-after-the-probe-timeout.md), [N161](N161-mirror-answers-before-its-backlog.md) and [N81](N81-relay-drops-toward-a-server.md) are the false alerts that remain.
