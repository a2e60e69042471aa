# T472: through Beats or OTLP, `message` keeps its syslog header
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `the_message_of_a_wrapped_line_is_that_of_the_bare_line`
- Rerun: `shipped_line_fields:message` failed for the tester and passes now
- Cost: none known
- Upgrade: a shipped syslog line's `message` no longer has the header. A rule that looked for the host or the tag in it needs `host.name` or `process.name`

The envelope's whole line stayed in `message`, so `message|startswith` and anchored expressions missed it. The line now sets `message` as it does
without an envelope, unless the shipper has already parsed the header. Identities are unchanged.
