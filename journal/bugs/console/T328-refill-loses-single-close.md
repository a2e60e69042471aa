# T328: a refill loses a single close whose anchor alert has expired
- Class: W
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_single_close_covers_an_alert_that_outlives_its_anchor`, `a_refill_of_any_closed_alerts_keeps_the_triage_and_the_stable_id`
- Rerun: reproduced in the store's tests only
- Cost: one more table, `closed_alerts`, in a store that gets a close before its alerts. The schema version is unchanged, and earlier releases ignore the table
- Upgrade: an incident that an earlier refill left open must be closed once more

A close applied through one alert, its anchor ([T261](T261-second-close-omits-closed-alerts.md)), although it lists all the incident's alerts. The store now links each listed alert that is not in the anchor's incident
to the anchor. An incident has the annotations of its linked anchors too, so a later acknowledgement or note comes with the close, in any order of arrival. The first link creates the table, so an
existing store still opens on a full disk.
