# T612: after a revocation, a node's restart lists its deleted alerts again
- Class: W
- State: partly fixed
- Found by: a tester, a model. A regression of [T500](bug-T500-restart-forgets-reopened-episodes.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_start_does_not_report_the_deleted_alerts_of_a_revoked_source_again`; expected to fail: `crates/hmesh-alerts/src/tests/expiry.rs`: `a_revocation_does_not_insert_a_deleted_alert_again`
- Rerun: `restart_relists_expired` failed for the tester and passes now. `void_then_crash` and `restore_loses_revoked_mark` still pass
- Cost: none known
- Remaining: by the code, the pass that marks revoked alerts can still list a deleted one on a node that holds its verdict. It runs when a revocation arrives, as in 0.2.1, and at a start without [T493](bug-T493-restore-loses-revoked-mark.md)'s row: the first after the upgrade, and one 90 days later

At every start, a node reported each verdict that cited a revoked key. The alert store inserts an alert whose row is gone, so it returned with a new `sequence` and an open incident.

If the store has already applied the current revocations, that pass now only reopens the episodes of voided evidence, and reports nothing.
Not tried, for lack of time: an outcome that marks a listed alert and inserts none.
