# T805: Kubernetes JSON lines from Logstash or Fluentd have no fields
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_kubernetes_json_line_is_unwrapped_from_logstash_and_fluentd`
- Rerun: the tester's `hmesh parse` command shows `action` again
- Cost: none known

A regression of the fix of [T731](T731-kubernetes-prefix-in-application-message.md), which no release had. It accepted only a time and a host as the fields of a plain envelope.

A file's name and the fields that Logstash and Fluentd add by default are now accepted too. An object with any other field keeps its own fields, as T731 requires.
