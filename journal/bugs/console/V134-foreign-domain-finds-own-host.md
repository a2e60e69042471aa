# V134: a search for `mail.evil.example` finds every incident on the fleet's host `mail`
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/incidents.rs`: `the_search_recognises_pasted_values`; `the_search_for_a_foreign_domain_finds_no_host_by_its_first_label`, expected to fail
- Cost: none
- Remaining: a plain foreign name still matches a host with its first label, and `anna@evil.example` the account `anna`

A regression of V69's fix, which made a name with dots match the host with its first label. A URL or a defanged name no longer does.

Hosts are recorded by their first label, so the search cannot tell a plain foreign name from a host's full name. Undoing the match would hide a host's incidents from a search for its full name, which is worse than extra results.
