# T493: after a restore of `alerts.sqlite`, the alerts of a revoked key are not marked
- Class: W
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `alerts_from_a_backup_are_marked_for_a_later_revocation`
- Rerun: `restore_loses_revoked_mark` and `:void_history` failed for the tester and pass now
- Cost: one more row of `coverage` for each set of revocations. A console of a fleet with revocations checks its stored verdicts again at its first start after the upgrade, and at a start 90 days after that row was written

Stored verdicts were reported again only when a revocation arrived. The backup's coverage said that they were done, but not under which revocations. A crash before the marks were committed had the same effect.

Such a pass now ends with a position that stands for the set of revocations, and enters the coverage after the marks. A start whose coverage lacks it repeats the pass, at the lowest priority.
