# T92: BIND's denied update is a zone transfer, and the host `2041` is a year
- Class: W
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-event/tests/parsing/network.rs`: `a_denied_dynamic_update_is_no_lookup`; `crates/hmesh-event/tests/parsing/time.rs`: `a_host_whose_name_is_a_number_is_not_a_year`
- Rerun: `parser_leads:bind_update` and `:numeric_host` pass now
- Cost: none known

Any `'ZONE/CLASS' denied` was read as a transfer. An update now gives no DNS fields. A number between a BSD timestamp and a
tag is now a host, unless the timestamp has a weekday or the number is within a year of the present.
