# T61: verifying a sampled alert reopens its closed incident
- Class: W
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `the_verification_of_an_alert_reopens_nothing`
- Rerun: `verification_reopens_incident` passes on 0.2 before and after this round
- Cost: none known

Release 0.2 had fixed it: a close records the ids of its alerts, and only another id reopens the incident.
