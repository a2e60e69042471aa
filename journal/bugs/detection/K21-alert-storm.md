# K21: a storm of alerts delays unrelated ones
- Class: P
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/storm.rs`: `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule`; `crates/hmesh-sim/tests/simulation/overload.rs`: `a_storm_of_ten_times_the_link_leaves_other_rules_timely`
- Rerun: `alert_storm` already passed on 0.2
- Cost: none known

All rules shared one queue in the decider and on each link. Release 0.2 had fixed it by letting rules take turns
([alert storms](../../design/alert-storms.md)).
