# N19: the page gives wrong answers
- Class: W
- State: fixed
- Found by: a tester, a model, in Chromium
- Test: `crates/hmesh-alerts/web/tests/analyst.test.js`, on a cluster with the built-in pack; `crates/hmesh-alerts/src/tests/outputs.rs`: `an_output_learns_once_of_each_reopening`; `crates/hmesh-alerts/src/tests/incidents.rs`: `a_closed_incident_hides_only_its_own_rules_from_the_watchlist_and_only_until_an_event`, `the_search_finds_values_beyond_the_lists_and_a_rare_rule_s_value_after_any_number`; `crates/hmesh-proto/src/tests/scans.rs`
- Cost: a lookup without an index reads each site's logs for 1.3 s, or up to 20 s. See [entity-scan.md](../../design/entity-scan.md)
- Remaining: the true size of a thinned flood is not shown. The incident search knows only the values of an incident's alerts and samples, and links to the lookup for others
- Upgrade: outputs get a message with the key `ID-reopened-TIME`

| symptom | cause | fix |
| --- | --- | --- |
| An attack after a close shows nowhere | A closed incident hid its entity from the watchlist | It hides only its own rules, and only until another event arrives or while they are muted |
| A reopened incident reaches no output | Outputs got only alerts | A message of its own, unless the output gets a new alert of the incident |
| "0 events" for a host, a user in the default field or a /24; links that lead nowhere | Only `group-by` keys could be looked up | A scan of the logs; the default field is "any" |
| A vessel's page does not state its scope | | The reply has `searched_sites`, and the page a banner |
| The account that logged in after a spray is not found | Lists and samples kept their first 128 and 256 values, and one event took a sample for each rule | Each detection rule has its own room in both, and an event takes one sample |
| A host's page omits its incident | It filtered the first ten substring matches | The filter `value` matches whole values on the server |
| A flood is drawn with pauses | Published events were drawn as a rate | One band, from a node's 64th event within a timespan |
| "Older" skips incidents | It continued from the latest reply, not from the shown rows | It continues from the last shown row |
| The watchlist ends silently | | `has_more`, and a link |
| A refused or stale assignee | A `select` ignores its attributes after a choice | Its value is set at each rendering |
| A key is dropped, a failure is not shown, a note is lost | All three lived in the incident's pane | Keys act on the list's row, errors of a closed pane go to a banner, and drafts to the session's storage |
| "At least 16 events" for 8 that two sites received (found while testing) | The sites' counts were added | The heading counts the distinct events of the timeline. The API's `event_count` is documented as a sum |
| A bulk close replaces a reason | | The server leaves a closed incident alone |

Reopening an incident on each new host was rejected: a scanner's incident could then never stay closed.
