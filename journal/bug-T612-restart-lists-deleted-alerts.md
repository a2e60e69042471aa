# T612: after a revocation, a node's restart lists its deleted alerts again
- Class: W
- State: partly fixed
- Found by: a tester, a model. A regression of [T500](bug-T500-restart-forgets-reopened-episodes.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_start_does_not_report_the_deleted_alerts_of_a_revoked_source_again`; `crates/hmesh-alerts/src/tests/expiry.rs`: `a_revocation_does_not_insert_a_deleted_alert_again`, `a_verdict_that_leaves_the_quarantine_is_inserted_only_if_it_was_never_listed`, `a_verdict_whose_quarantine_entry_was_evicted_is_inserted`, `a_node_keeps_the_coverage_of_an_inactive_log_beyond_its_retention_period`; expected to fail: `a_deleted_alert_is_not_inserted_again_after_a_quarantine_entry_was_evicted`
- Rerun: `deleted_alert_returns` failed before and passes now. `restart_relists_expired`, `void_then_crash` and `restore_loses_revoked_mark` still pass
- Cost: a node reads a log's coverage once more in each commit. A quarantine entry may have one more key, which the API omits
- Remaining: a revocation can list a deleted alert again on a node that has ever quarantined over 10,000 verdicts. A new verdict of a deleted episode, as after `--void-history`, is listed as a new alert

At every start, a node reported each verdict that cited a revoked key. The alert store inserts an alert whose row is gone, so it returned with a new `sequence` and an open incident.
If the store has already applied the current revocations, that pass now only reopens the episodes of voided evidence, and reports nothing.

The pass that marks revoked alerts had the same effect. The store now decides: a verdict in its coverage was either listed or quarantined. So if it has no alert and no quarantine entry,
its alert was deleted, and it inserts none. An entry records whether its verdict had been listed before. A node also keeps an inactive log's coverage for 90 days beyond its retention period, instead of 90 days.

An outcome that only marks was rejected: the same pass lists a verdict for the first time when a holder retains it after its quarantine.

The quarantine keeps 10,000 entries, because a compromised node can write any number. After an eviction, take a covered verdict with neither an alert nor an entry. In one execution it was listed and deleted,
in another it was quarantined and evicted. The rows are equal, and only the second must insert it. The store inserts it, which loses nothing. Likewise, a store that has deleted an episode to free its space
equals one that never had it, so it cannot refuse a new verdict of it.
