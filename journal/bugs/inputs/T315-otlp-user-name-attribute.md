# T315: an OTLP `user.name` attribute stops the body from being parsed
- Class: W
- State: fixed
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-ingest/src/http/otlp/tests.rs`: `a_user_name_attribute_leaves_the_body_a_log_line`
- Rerun: `otlp_user_attribute` failed before and passes now
- Cost: the stored line of such a record has the extra field `otlp.has_user_attribute`
- Upgrade: such a record now has the identity of its line. If a rule matched it unparsed, by a keyword or an attribute, a copy at a 0.2.0 node counts once more.

`user.name` is an OpenTelemetry attribute, and also one of the fields that make a JSON object an ECS document, whose `message` is not parsed. So an sshd line
with that attribute had no address or outcome, and matched no login rule.

The decoder now marks a text body whose attributes have `user.name`, and the parser unwraps it. The mark is removed before the identity is computed, so unrecognised text
keeps the identity that it had. A record with `event.category`, `event.outcome`, `source.ip` or another such field stays a document: its sender has parsed it, and
rules already match it.
