# T473: JSON events with a field such as `appname` count once a second
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `an_application_event_with_a_tag_field_is_no_envelope`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `documents_with_a_tag_and_different_fields_are_separate_events`
- Rerun: `json_with_appname` failed for the tester and passes now
- Cost: a shipper's copy of an unrecognised syslog line counts beside the raw line if the shipper adds `level` or an `event.id` to `appname` or `ident`, and omits the priority
- Remaining: JSON with a syslog tag field counts as a log line if it has neither an `event.id`, a logger's field nor an ECS marker field, or also has a syslog priority or another tag field than `appname` and `ident`. Its equal messages of one second count once
- Upgrade: JSON with `appname` or `ident`, and with an `event.id` or a logger's field such as `level`, now counts by its own fields, so scores can rise. Upgrade such a sender's collectors together, with its queue empty. Otherwise a copy or a resent event can count twice

A shipper that has parsed a syslog header leaves the tag in such a field. The object therefore had the identity of a log line, its second and message, and equalled the raw copy.

It now keeps its own identity if its fields show that an application wrote it, and its message has no known format. The fields that rules see are unchanged.

The rest has no fix. `{"appname":"portal","message":"Login failed","account":"a"}` is an application's event in one execution. In another it is a shipper's enriched copy of a raw
line that also arrives, and must count once with it.
