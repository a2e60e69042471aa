# N68: shadow mode fails a few simulator seeds
- Class: P
- State: fixed
- Found by: the simulator
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_owner_with_a_short_retention_period_breaks_no_promise`
- Cost: an owner loads all summaries again if its retention start moves back past a discarded candidate

On f83bfa1a, default seeds 5037 and 5141 break the invariant that each verdict of the ring is a watched candidate of the summaries. On 193ab0a8, seed 139 has an alert of 22 s
over a link of 256 kbit/s, and passes with `--shadow off`. It passes on 456e728e, as do 200 seeds of `--features thin-link`, and was not traced.

In 5037 and 5141 the ring decided a window that had expired at its owner, of which the summaries deliberately make no candidate. The check now omits such a window.
Seconds later the owner's retention start moved back. It evaluated discarded candidates again only if the start crossed a day, and now does so whenever one is retained again. Both seeds run that code, but no test fails without it.

Shadow mode was [deleted](../../design/ring-switch.md) when summaries became the only ring, so no run carries both kinds of feed.
