# T90: lines that a shipper has parsed count twice or not at all
- Class: W
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_line_whose_header_a_shipper_has_parsed_equals_the_raw_line`; `crates/hmesh-ingest/src/http/otlp/tests.rs`: `attributes_and_the_observed_time_leave_the_identity_of_a_body_unchanged`
- Rerun: `parser_leads:parsed_envelope`, `otlp_records:observed_time` and `:process_id` pass now
- Cost: none known

Envelopes lacked the names `process.program` and `proc_id`, preferred the shipper's `host.name` to `hostname`, and ignored
`event.original` beside `message`. All four are corrected. OTLP's observed time has a field of its own, which is no part of
the identity.
