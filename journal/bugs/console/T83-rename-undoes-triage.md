# T83: renaming a rule reopens closed incidents and ends mutes
- Class: W
- State: fixed
- Found by: two testers of release 0.2, both models (T99 is the same bug)
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_mute_follows_its_rule_through_renames`, `a_renamed_detection_rule_reopens_nothing`
- Rerun: `renamed_rule_triage` failed for the tester and passes now
- Cost: the API has the optional fields `original_rule` and `original_detection_rules`

Mutes and closes recorded present names. Alerts, incidents and annotations now also record a renamed rule's original name, and are compared by it.
