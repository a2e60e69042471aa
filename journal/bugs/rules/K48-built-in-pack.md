# K48: the built-in pack alerts on innocent entities, and misses slow intruders
- Class: W
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `tests/system/default_rules.rs`: `opening_attack_over_ten_minutes_to_five_days_raises_exactly_one_alert`, `day_of_ordinary_traffic_raises_no_alert_and_hides_no_attack`
- Rerun: the row has no check; these tests pass
- Cost: none known

Release 0.2 has a new pack. [The careful intruder](../../design/careful-intruder.md) has the attempts, and docs/rules.md the rates of misses and false alerts that any such pack has.
