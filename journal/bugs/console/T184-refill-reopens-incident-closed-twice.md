# T184: a refill reopens a long incident that was closed twice
- Class: W
- State: fixed
- Found by: a tester of this round's fixes, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_second_close_applies_without_the_alerts_that_have_expired`
- Rerun: `second_close_after_refill` failed for the tester and passes now
- Cost: a repeated close stores the incident's sites and detection rules again

The second close recorded only the sites and detection rules that the first lacked. After a refill the first no longer applied, because its alert had expired,
so a known site reopened the incident. Each close now records all sites and rules.
