# T851: Kubernetes JSON lines from Filebeat through Logstash have no fields
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_kubernetes_json_line_is_unwrapped_from_filebeat_through_logstash`
- Rerun: `beats_logstash_kubernetes` failed for the tester and passes now; `application_message` still passes
- Cost: none known

A remainder of [T805](T805-logstash-kubernetes-line-loses-fields.md), which no release had. `has_only_envelope_fields` lacked the default fields of Filebeat and of data streams. The test documents are model-written, not from a real Logstash.

These fields are now accepted if `event.original` equals `message`. The prefixes `log.` and `input.` are not accepted as a whole, because an application writes `log.level`.
An object with any other field, also `kubernetes.*` from Filebeat's metadata processor, keeps its own fields, as [T731](T731-kubernetes-prefix-in-application-message.md) requires.
