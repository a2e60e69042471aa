# N65: in the simulator, the p99 of alerts in a site or just after a fault can exceed 5 s
- Class: P
- State: open
- Found by: the simulator
- Test: `crates/hmesh-sim/tests/simulation/false_alerts.rs`: the expected failure `an_alert_by_node_is_timely_after_a_slow_member_has_stopped`. `cargo run --profile simulation -p hmesh-sim --example simulate -- --count 2000` printed "P2 is broken"
- Cost: none, since nothing has changed
- Remaining: those classes can exceed the 5 s of P2. None is lost

| seeds | build | p99 near a fault, s |
| --- | --- | --- |
| 300 default | 55e724c, before the protocol changes of 0.3.1 | 5.8 |
| 2,000 default | with the feature `saturation` | 6.3, and 5.4 in a site |
| 400 default, from 5000 | f83bfa1a | 4.0 |
| 60 default, without copied floods and bursts | f83bfa1a, with shadow mode; without | 6.5; 3.3 |
| 20 `large` | with [linear membership](../../design/linear-membership.md) and shadow mode | 7.1, of 145 samples |
| 60 default | just before a177f6a0 | 4.8 |

Bursts of true episodes on one vessel dominated the one seed that was traced (58). Seed 20 shows two successive waits for copies in a one-way cut.
Whether hearsay about members adds to the delay of `large` was not determined.

With leaves, the p99 near a fault was 6.3 s in 400 default seeds, and 3.9 s in 200 seeds with 15 of the features, `holder-loss` among them. Ten late alerts were traced, and all but one ([N151](N151-verdicts-wait-on-a-thin-link.md))
were by node and awaited copies. In several, an optional step to another site or an owner was extended, because its link flapped or was cut in one direction, or the peer had just restarted.
In one, a required step waited until the report of a site that had died was stale. Both waits prevent false alerts, so neither is shortened.
In 250 further default seeds with leaves, from 3000, the p99 was 8.1 s near a fault and 7.6 s in a site. Those were not traced.
