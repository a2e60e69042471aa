# T64: lines that a node holds are reported as not kept, or as unreachable
- Class: W
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-runtime/src/line_store.rs`: `lines_come_in_pages_and_an_overloaded_store_denies_none`; `crates/hmesh-proto/src/tests/vessels.rs`: `a_vessel_fetches_lines_from_a_vessel_that_it_does_not_list`
- Rerun: `concurrent_line_requests` and `lines_of_other_vessel` failed before. Both pass now
- Cost: none known
- Upgrade: `/v1/alerts/{id}/lines` can answer 503 when an origin is overloaded; retry it

An origin with over 64 queued lookups answered "not kept", which is final. It now answers with an empty page, which the API turns into 503. With
the bound on pages in flight (T11), one server alone no longer fills that queue.

A vessel gave up on a site that was missing from its directory, where other vessels never appear. It now sends the request ashore.
