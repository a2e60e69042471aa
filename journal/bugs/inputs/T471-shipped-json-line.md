# T471: an application's JSON line has no fields if it comes through Beats or OTLP
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_shipped_json_line_has_the_fields_and_the_identity_of_the_bare_line`, `a_shipped_json_line_without_a_time_keeps_the_identity_of_its_envelope`, `equal_json_lines_at_two_offsets_count_as_in_their_file`; `crates/hmesh-ingest/src/http/otlp/tests.rs`: `attributes_and_the_observed_time_leave_the_identity_of_a_body_unchanged`
- Rerun: `shipped_line_fields:json` failed for the tester and passes now
- Cost: the stored line of such an OTLP record has the extra field `otlp.has_json_body`
- Upgrade: a shipped JSON line now has its own fields, time and identity. If its time has no zone, set the input's. If a rule matched it unparsed, by a keyword or an envelope's field, upgrade that sender's collectors together, with its queue empty. Otherwise a copy or a resent line can count twice

An envelope's line was kept only if it had a known format, and JSON without an ECS marker field had none.

It is now unwrapped if the outer object is a shipper's. An application's event that merely logs a JSON payload stays the event. A line without a time gets its
fields but keeps the envelope's identity, since equal lines of one second would otherwise count once.
