# T740: a node's restart lists its deleted unverified alerts again
- Class: W
- State: fixed
- Found by: a fixer, a model, while reading the code of [T612](T612-restart-lists-deleted-alerts.md)
- Test: `crates/hmesh-alerts/src/tests/expiry.rs`: `the_verdict_of_a_deleted_unverified_alert_is_final`, `a_deletion_makes_every_verdict_of_an_episode_final_unless_its_alert_was_withdrawn`
- Rerun: `deleted_alert_returns:sample` failed before and passes now
- Cost: a node's `alerts.sqlite` has one more table, with a row for each unverified verdict of a listed alert. Earlier releases ignore it
- Upgrade: the first start lists such alerts once more if an earlier release deleted them

A verdict that proves only a sample stays unverified on a node, so it never entered the coverage, and every start reported it. If the node had deleted its incident and still held the verdict,
the alert returned with a new `sequence` and an open incident.

A node now records the positions of each alert's unverified verdicts, and adds them to the coverage in the transaction that deletes the alert. Those of a withdrawn alert are left out,
because another verdict of that episode must still be listed.
