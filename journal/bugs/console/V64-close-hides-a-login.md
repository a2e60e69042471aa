# V64: a closed incident hides a login to another account or host, and a bulk close swallows a new site
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `a_success_against_an_account_or_host_that_a_close_did_not_cover_reopens_the_incident`, `a_bulk_close_refuses_an_incident_that_has_gained_a_site_or_success`, `a_close_of_an_earlier_release_covers_the_successes_before_it`
- Cost: an incident stores up to 1,024 accounts and hosts, and a close lists them

A close recorded only sites and detection rules, so a second successful login looked like the first. Its guard compared only the last alert.

An incident now records the accounts and hosts of its successes, which are the events of detection rules that require `event.outcome: success`. A close lists them, and any other reopens the incident. A close of an earlier release covers those that precede it.
`scope_revision` grows with each site, rule or success that no alert shows, and a close that names another value gets 409.
