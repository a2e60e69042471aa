# T732: a client that chooses an application's whole `message` can choose the event's fields
- Class: W
- State: fixed for a declared format
- Found by: a developer, a model
- Test: `crates/hmesh-event/tests/parsing/declarations.rs`: `a_message_that_imitates_a_log_line_overrides_no_field_of_an_application`
- Cost: none
- Remaining: under `auto`, an object whose `message` is a log line is an envelope
- Upgrade to 0.3: declare an application's log as `json`

## Release 0.3

Under `json`, only field names mark an envelope, and a client chooses none of those ([declared-format.md](../../design/declared-format.md)). The application's `message` is never parsed.

## Release 0.2

An object whose `message` has a syslog header or a known format is an envelope, and the line's fields, time and identity apply.

No parser can fix this. Take `{"time":T,"client":"a","message":LINE}`, where LINE is sshd's failed login from an address. In one execution a shipper has read LINE from `auth.log`, and its operator has added the field `client`.
The failure must count. In the other, an application has logged what a client typed, and it must not. The node receives the same bytes on the same input.

A logger's field such as `level` does not separate them, since an application's logger may wrap its real access lines. Letting the outer fields win would protect `client`, but not `source.ip`, the time or the identity. It was not tried.
