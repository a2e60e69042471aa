# V111: a close of an incident is refused in its first seconds, although no event has followed
- Class: P
- State: fixed
- Found by: the page's tests in Chromium, after the fix of V64
- Test: `crates/hmesh-alerts/src/tests/incidents.rs`: `another_rule_of_an_alerts_own_events_is_no_new_activity`; `crates/hmesh-alerts/web/tests/analyst.test.js`: "a bulk close keeps a colleague's reason"
- Cost: none

An alert names only the detection rules of its correlation. With the built-in pack its events match others too, which the first lookup of the incident's activity added. That raised `scope_revision`, so a close with the earlier one got 409.

In a site's first answer, a rule whose latest event has the same time as that of a known rule no longer raises it. A new site, a new success and any other rule still do.
