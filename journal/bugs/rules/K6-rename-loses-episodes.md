# K6: a rename loses every open episode
- Class: L
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `renames_keep_every_episode_and_alert_id_although_a_vessel_is_cut_off`
- Rerun: `rule_publish:rename_correlation` already passed on 0.2. `rule_publish:rename_detection` lost no episode there, but failed on T83, and passes now
- Cost: none known

Ids hashed the rules' names. Release 0.2 had fixed the loss by keeping each rule's original name. A renamed detection rule still
reopened closed incidents there, which is [T83](../console/T83-rename-undoes-triage.md).
