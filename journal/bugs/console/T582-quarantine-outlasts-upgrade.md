# T582: a verdict that an earlier release quarantined stays quarantined after the upgrade
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-alerts/src/tests/alerts.rs`: `a_verdict_that_another_release_quarantined_is_checked_again_once`
- Rerun: `array_sum_rolling_upgrade` failed for the tester and passes now. If the coverage keeps the entries of other releases, the test fails
- Cost: the first start of a release checks the quarantined verdicts again, at most 10,000. A quarantine entry has up to two more JSON keys, and the schema is unchanged
- Upgrade: true verdicts that an earlier release quarantined become alerts and go to the outputs, if the verdict logs still hold them

Release 0.2.1 derives no amount from an array's sum, so it quarantined such verdicts. Their positions entered the store's coverage, and no later start checked them.

A quarantine entry now names the release that last checked it. At a start, the coverage omits the entries of any other release. A verdict that passes leaves the quarantine's list.
`quarantined_count` counts the verdicts ever quarantined, so it does not fall.
