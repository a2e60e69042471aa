# T86: a refill loses the triage of an incident that outlasts the retention period
- Class: L
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `an_annotation_applies_without_the_alerts_that_have_expired`
- Rerun: `triage_after_first_alert_expires` failed for the tester and passes now
- Cost: none known

Every annotation named the incident's earliest alert, which expires first. It now names the latest verified one, so it survives a refill for as long as
any alert that its user saw.
