# T292: a muted alert closes an incident that a new site had reopened
- Class: W
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_retroactive_alert_does_not_close_an_incident_that_its_site_had_reopened`
- Rerun: `reopened_incident_closes_itself` failed for the tester and passes now
- Cost: a console that gets the muted or retroactive alert before the site's events, as in a refill, shows the incident closed, and one that gets it afterwards shows it open

The evidence of a muted or retroactive alert is no reason to reopen an incident. The state was computed anew from that rule, so
such an alert also excused the site that had already reopened the incident. The incident now keeps its reason until a close covers it.
