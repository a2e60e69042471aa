# T612: after a revocation, a node's restart lists its deleted alerts again
- Class: W
- State: partly fixed
- Found by: a tester, a model. A regression of [T500](../trust/T500-restart-forgets-reopened-episodes.md)'s fix that no release had
- Test: `crates/hmesh-alerts/src/tests/expiry.rs`: `a_deleted_alert_is_not_inserted_again_after_a_quarantine_entry_was_evicted`, `a_new_verdict_of_a_deleted_episode_is_not_listed`, `tombstones_are_bounded_and_the_coverage_stands_in_for_evicted_ones`, `a_revocation_does_not_insert_a_deleted_alert_again`; `crates/hmesh-proto/src/tests/revocation.rs`: `a_start_does_not_report_the_deleted_alerts_of_a_revoked_source_again`
- Rerun: `deleted_alert_returns` failed before and passes now. `restart_relists_expired`, `void_then_crash` and `restore_loses_revoked_mark` still pass
- Cost: about 100 bytes for each deleted alert, up to a sixteenth of a node's alert store
- Remaining: a new verdict of an episode whose tombstone has been evicted, or whose alert was deleted before 0.3, is listed on that node as a new alert. The expected failure `a_new_verdict_of_an_episode_whose_tombstone_was_evicted_is_not_listed` shows it. A bounded store cannot tell such an episode from a new one of the same time, and refusing both would lose an alert

At every start, a node reported each verdict that cited a revoked key. The alert store inserts an alert whose row is gone, so it returned with a new `sequence` and an open incident.
If the store has already applied the current revocations, that pass now only reopens the episodes of voided evidence, and reports nothing.

Release 0.2.3 inferred a deletion from the coverage and the quarantine, which failed once a quarantine entry had been evicted, and for a new verdict of the episode. A deleted alert now
leaves a tombstone with its episode's id. That replaced the table `unverified_verdicts` and the quarantine's `was_listed` marks. The inference remains only for episodes without a tombstone.
