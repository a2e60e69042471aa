# T56: octet-counted syslog without a priority gives no evidence
- Class: W
- State: fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-ingest/src/input/framing/syslog.rs`: `an_octet_count_may_precede_a_timestamp`
- Rerun: `input_edge_cases:octet_count` failed before and passes now
- Cost: none known

A count was recognised only before `<` or `{`. It is now also recognised before an ISO or BSD timestamp. A number that can be
a year, before a BSD timestamp, is a count only if the previous message had one. J3, J10 and J11 have the other cases of this
row.
