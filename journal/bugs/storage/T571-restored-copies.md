# T571, T601: after `retention_days` is raised, copies that outlived their originals raise false alerts
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `copies_that_outlive_their_originals_are_no_second_source_under_a_longer_retention_period`, `a_longer_retention_period_feeds_another_site_no_copy_without_its_original`
- Rerun: `restored_copies` and `restored_copies_elsewhere:two_sites` failed for the testers and pass now. `retention_raised_again` still passes
- Cost: one more state value. T494 is only partly fixed

The fix of [T494](T494-raised-retention-period.md) indexed the entries again that had survived a shorter period. Their originals could be gone,
and the guard of T48 knew only the present period.

The first fix stored the time below which a node had deleted anything, and applied that guard to its site's events below it. Another site's ring owner still took
the copies for two sources (T601), and a wrong clock stopped detection ([T600](T600-clock-step-stops-alerts.md)), so it was undone.

A node that has deleted evidence of the added time now restores no facts. The first test no longer rebuilds the indexes at each start: only the undone guard covered that
case, which is open as [T602](T602-emptied-node-forgets-expiry.md).
