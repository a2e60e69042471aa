# T473: JSON events with a field such as `appname` count once a second
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `documents_with_a_tag_and_an_event_id_are_separate_events_of_one_stream`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `documents_with_a_tag_and_different_fields_are_separate_events`
- Rerun: `json_with_appname` still fails
- Cost: none known
- Remaining: JSON with a syslog tag field (`appname`, `ident`, `programname`) and no ECS marker field counts as a log line, so equal messages of one second count once. With an `event.id`, they count separately within one connection or request

A shipper that has parsed a syslog header leaves the tag in such a field. The object therefore has the identity of a log line, its second and message, and equals the raw copy.

Objects with an `event.id` and increasing times are now numbered as equal lines of their stream. The numbers in use never exceed the number of events, and the first has the identity that 0.2.1 gives all of them.

Without an id there is no fix. `{"appname":"portal","message":"Login failed","account":"a"}` is an application's event in one execution. In another it is a shipper's enriched copy of a raw line that also arrives, and must count once with it.

With an id, the document's own identity would be right, but not across the upgrade. Let a 0.2.1 node have stored event 1, under the identity that all events of that second share. A new node that gets event 1 again must add nothing.
It cannot tell this from an execution in which the old node stored event 2, where it must add one.
