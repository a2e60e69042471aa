# T328: a refill loses a single close whose anchor alert has expired
- Class: W
- State: open
- Found by: a developer's reading, a model
- Test: expected to fail: `crates/hmesh-alerts/src/tests/triage.rs`: `a_single_close_covers_an_alert_that_outlives_its_anchor`
- Rerun: reproduced in the store's tests only
- Cost: none
- Remaining: a refilled console lists a closed incident as open if the incident's latest alert has expired and an older one has not, because its verdict shares a chunk with a newer one

A close applies through one alert, the latest ([T261](bug-T261-second-close-omits-closed-alerts.md)). No code was tried. A close lists all its alerts, so a fix needs a table from those ids to the close, since annotations can arrive before
the alerts. That changes the schema of existing stores, which must also open on a full disk.
