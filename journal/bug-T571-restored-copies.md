# T571, T601: after `retention_days` is raised, copies that outlived their originals raise false alerts
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `copies_that_outlive_their_originals_are_no_second_source_under_a_longer_retention_period`, `a_longer_retention_period_feeds_another_site_no_copy_without_its_original`
- Rerun: `restored_copies` and `restored_copies_elsewhere:two_sites` failed for the testers and pass now. `retention_raised_again` still passes
- Cost: one more state value. In the time that a shorter period had expired, a site decides only episodes with two hosts

The fix of [T494](bug-T494-raised-retention-period.md) indexed the entries again that had survived a shorter period. Their originals could be gone,
and the guard of T48 knew only the present period.

A node now stores the newest time of the expired evidence that it has deleted ([T600](bug-T600-clock-step-stops-alerts.md)), and applies that guard to its site's events below it.
It does not apply it to other sites, whose periods may always have been longer (T251).

So another site's ring owner still took the restored copies for two sources (T601). A node that has deleted evidence of the added time therefore no longer restores any.
The guard remains for an index that is rebuilt.
