# V71: a finding's page omits a second compromised host, and the search does not find it
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/search.test.js`: the last test; `crates/hmesh-alerts/src/tests/findings.rs`
- Cost: a search reads up to 5,000 findings, and says so if there are more
- Remaining: the search matches only a finding's own evidence, and not a host that followed

A verdict lists only the events that first met its condition. An incident grows beyond that, but a finding has none, and the search covered only incidents.

A finding's page now looks up its entity over the period that an incident would cover. The search is applied to the findings too, with the terms of the incident search. They have no index, which would need a new schema version.
It matches a finding's own evidence, so a host that followed is found by the finding's entity, or by the link to all events.
