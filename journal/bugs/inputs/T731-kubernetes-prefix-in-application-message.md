# T731: a `message` of the form `TIME stdout F {…}` overrides an application's own fields
- Class: W
- State: fixed
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_message_with_the_kubernetes_prefix_overrides_no_field_of_an_application`
- Rerun: `application_message` gave the client 0 and its victim 5 on 0.2.2, and passes now
- Cost: none known
- Upgrade: unparsed Kubernetes lines with JSON of an unknown format are no longer unwrapped from an object that has fields of its own, if it has `event.original` or no shipper's field, as in 0.2.1. Such a line has another identity than on 0.2.2, so it can count twice if it is sent to both

The fix of [T592](T592-shipped-kubernetes-json-line.md) unwrapped such a line from any object, also from an application's event and from Logstash's `event.original`.

It is now unwrapped where a bare JSON line is: from OTLP, which marks it, and from an object with a shipper's field or a syslog tag. An object with only a time, a host and a shipper's default fields also counts as an envelope.
A client that chooses a whole `message` has other ways: see [T732](T732-message-imitates-log-line.md).
