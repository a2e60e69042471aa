# T494: after `retention_days` is lowered and raised again, stored evidence counts 0
- Class: L, W
- State: fixed
- Found by: an operator tester of 0.2.1, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `entries_that_survive_a_shorter_retention_period_count_although_it_deleted_others`, `stored_evidence_counts_again_after_a_restart_with_a_longer_retention_period`, `a_survivor_that_is_newer_than_all_expired_originals_is_a_source`
- Cost: none

Every surviving entry is indexed again. Those whose originals may be gone lie in one of the [gaps](../../design/gaps.md): they count for scores, conditions and hosts, and only the test by node ignores them.

## Until 0.2.3

An index drops the facts that have expired, while their entries stay until a whole segment has. With a longer period they count again, but
a node indexed them again only if the period grew while it ran ([T251](T251-longer-retention-not-applied.md)). The setting changes at a restart.

The checkpoint now records the period, and an index that opens under a longer one restores those facts. That also covers a mirror's index that opens later.

The first fix restored them in every case, and caused false alerts ([T571, T601](T571-restored-copies.md)): an entry that survives may be a copy whose original was deleted.
So a node restores nothing if it has deleted evidence of the added time. Such evidence had expired by the operator's setting, and its score is too low, never too high.
