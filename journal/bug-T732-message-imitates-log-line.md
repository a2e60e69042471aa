# T732: a client that chooses an application's whole `message` can choose the event's fields
- Class: W
- State: open
- Found by: a developer, a model
- Test: expected failure: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_message_that_imitates_a_log_line_overrides_no_field_of_an_application`
- Rerun: `application_message:syslog` fails on 0.2.2: the client has 0 and its victim 5
- Cost: none known
- Remaining: if an application's JSON has a `message` that starts with a client's text, and no ECS field such as `event.action`, the client can forge an event or override its fields. So it can through an OTLP body

An object whose `message` has a syslog header or a known format is an envelope, and the line's fields, time and identity apply.

No parser can fix this. Take `{"time":T,"client":"a","message":LINE}`, where LINE is sshd's failed login from an address. In one execution a shipper has read LINE from `auth.log`, and its operator has added the field `client`.
The failure must count. In the other, an application has logged what a client typed, and it must not. The node receives the same bytes on the same input.

A logger's field such as `level` does not separate them, since an application's logger may wrap its real access lines. Letting the outer fields win would protect `client`, but not `source.ip`, the time or the identity. It was not tried.
