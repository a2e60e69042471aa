# T91: OTLP drops the attributes of an ECS body
- Class: W
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-ingest/src/http/otlp/tests.rs`: `attributes_and_the_observed_time_leave_the_identity_of_a_body_unchanged`
- Rerun: `otlp_records:attributes` passes now
- Cost: none known

Such a body was passed on alone, to keep its identity. It now travels in the field `otlp.body` of an envelope. The parser
takes the identity from the body, and adds the attributes as fields.
