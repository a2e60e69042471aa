# T318: an incident's `stable_id` can change after a refill
- Class: P
- State: limit
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_refill_of_any_closed_alerts_keeps_the_triage_and_the_stable_id`; of the limit: `crates/hmesh-alerts/src/tests/incidents.rs`: `a_stable_id_of_an_expired_alert_is_not_found_after_a_refill`
- Rerun: reproduced in the store's tests only
- Cost: see [T328](T328-refill-loses-single-close.md)
- Remaining: a console that is refilled after an incident's earliest alert has expired in the mesh gives the incident another `stable_id`, and answers 404 to the former one unless the incident was closed while it had both alerts. It never names another entity's incident.

`stable_id` is the id of the earliest alert that the server has. It also changes when an earlier alert arrives, but the former value is an alert's id and keeps working.
A close lists all alerts of its incident, so the id of an expired one now resolves through those lists. The proof below covers the incidents without such a close.

## Limit

No choice of id avoids the change. Take an incident of alerts in consecutive windows 1 and 2, first listed while it has only the first. Its id must be a function of that alert, since the
attack may end there. After that alert has expired in the mesh, an empty console receives only the second. So does a console in an execution that had no alert in window 1, where the id is a function of the second alone. The two
consoles have equal inputs, so one of the ids changes.

Nor can the former id be resolved: in the first execution it must answer 200, and in the second it names nothing. An incident's annotations are not affected, as they name the alert that the mesh keeps longest.
