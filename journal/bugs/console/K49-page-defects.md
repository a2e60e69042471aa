# K49: eight defects of the page
- Class: W
- State: fixed
- Found by: a tester of 0.1, a model
- Test: `crates/hmesh-alerts/web/tests/page.test.js` and `triage.test.js`, as listed below
- Rerun: the row has no check; the page's 25 tests pass in Chromium
- Cost: none known

Release 0.2 had fixed all eight. The height of the alert list and the list under the pointer lacked a test, and now have one.

| symptom in 0.1 | test |
| --- | --- |
| the list of an incident's alerts is 0 px high | "consecutive episodes are one incident, and old ones are marked late" |
| after a wipe, a link shows another entity | "a link names the same incident after the console loses its disk" |
| a double click on Close reopens | "a double click sets the state once" |
| rows jump under the pointer | "a list that is not scrolled stays still under the pointer" |
| a search of over 16 words says "Offline" | "search lists the exact match first, and explains a refusal" |
| a long-form IPv6 address finds nothing | `crates/hmesh-alerts/src/tests/incidents.rs`: `pages_list_exact_matches_first_and_can_be_in_time_order` |
| too few nodes, sites and events; the site filter misses sites | `tests/system/entities.rs`: `an_incident_follows_the_attack_and_reopens_on_a_new_site` |

In one run in Chromium, 3,001 failures of one IPv6 address on 10 nodes in 4 sites read "At least 1,140 events on 10 nodes in 4 sites", since flooded nodes withhold events. All four site filters and the
address's long form found the incident.
