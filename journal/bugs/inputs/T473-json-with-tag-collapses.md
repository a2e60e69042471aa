# T473: JSON events with a field such as `appname` count once a second
- Class: W
- State: fixed for a declared format
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/declarations.rs`: `documents_with_a_tag_and_different_fields_are_separate_events`
- Cost: none
- Remaining: under `auto`, such an object is still taken for a shipper's copy of a line, which gives the lower count
- Upgrade: JSON with `appname` or `ident`, and with an `event.id` or a logger's field such as `level`, now counts by its own fields, so scores can rise. Upgrade such a sender's collectors together, with its queue empty. Otherwise a copy or a resent event can count twice

## Release 0.3

Under `json`, for the input or for the application's tag, an object keeps its own identity ([declared-format.md](../../design/declared-format.md)).

## Release 0.2

A shipper that has parsed a syslog header leaves the tag in such a field. The object therefore had the identity of a log line, its second and message, and equalled the raw copy.

It now keeps its own identity if its fields show that an application wrote it, and its message has no known format. The fields that rules see are unchanged.

The rest has no fix. `{"appname":"portal","message":"Login failed","account":"a"}` is an application's event in one execution. In another it is a shipper's enriched copy of a raw
line that also arrives, and must count once with it.
