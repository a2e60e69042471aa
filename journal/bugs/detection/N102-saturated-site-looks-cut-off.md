# N102: a request for copies gives up on a saturated site whose link is reconnecting
- Class: W
- State: open
- Found by: the simulator: default seeds 3205 and 3353, and `extended` seed 109, on db584bb8
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_lagging_shore_site_is_awaited_while_its_links_are_silent`; `crates/hmesh-sim/tests/simulation/regressions.rs`: `a_saturated_port_is_awaited_while_its_links_reconnect`. The remainder has only the seeds below
- Cost: alerts by node wait up to 20 s if a lagging shore site is then cut off, and up to 4.5 s after the dial of a link that then goes silent
- Remaining: a copy can count as a second source by node if its original's node stays 45 s late for over 30 s, or is on a lagging vessel whose link is silent at the request's deadline. One failing seed is not traced

This is a remainder of [N30](N30-copy-during-replication-lag.md). The same three seeds fail in the same way with the ring on facts, so it does not come from the switch to summaries.

## Cause

In each, `saturation` delays one site's entries by up to 45 s, and two nodes of another site get copies of its events 6 to 9 s later. Their site decides, and asks the key's owner. No index has the originals,
so the step toward the saturated site, or toward an owner in it, was not required. It ended after about 2 s of silence, and the empty answer counted as complete.

A saturated node's links fail and reconnect every few seconds, and its first message on a new link is 2.25 s late. In seed 3205 the request left 0.4 s after such a handshake, and timed out before that message was due.

## Fix

- A step over an established link to another site lasts until 4.5 s after that link was opened. This alone decides seed 3353, and seed 3209 of `--features saturation,dial-out,slow-roles`: both fail without it.
- A step toward or through a shore site that reports a lag is required. A vessel is excluded: every vessel with a backlog lags, and each of its outages would delay all alerts by node for 20 s.

Both tests fail without the two changes. No scripted test is known to need the first change alone. Seed 3205 already passed on a6be4b9f, whose timing differs.

## Remainder

`extended` seed 109 now fails for another entity, and seed 3155 of those three features still fails. In both, a ring owner awaits a holder for 27 s, asks again, and decides 5 s later.
In seed 3155 the holder, whose member is saturated, answered several requests of different ages as complete and empty in one millisecond. That suggests that the member was unreachable for a moment, which ends a required step
at once, as in seed 3007 of N152. It is not confirmed. A step could instead outlast an unreachability of a few seconds if its member was known to lag.

`simulate --seed 3100 --count 120 --features saturation,dial-out,slow-roles` fails 2 seeds before the fix (3155, 3209) and 2 after it (3155, 3205). The latter's failure is new, and not traced. Every p99 is unchanged.
So random seeds show no lower rate of false alerts.
