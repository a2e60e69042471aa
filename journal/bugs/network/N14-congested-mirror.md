# N14: a congested shore site delays alerts that do not involve it
- Class: P
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-sim/tests/simulation/slow_roles.rs`: `a_congested_shore_site_delays_no_alert_that_does_not_involve_it`
- Cost: two echoes a second on up to seven sites' links, from three delegates of each shore site
- Remaining: alerts take up to 4 s while the duties move. That recurs when the site tries them again: after 10 minutes, and then after twice as long each time

A plant had a link of 384 kbit/s, which the ring's feeds and the mirroring of two busy ports filled. No attack touched the plant, but it was one of each vessel's three mirrors.
On release 0.2.3, alerts between a vessel and a port were 26 s late.

Roles went by hash and reachability, and ignored the delay that a holder delivers. A congested site now [hosts no mirrors and no ring partitions](../../design/slow-roles.md).
