# T592: a JSON line with Kubernetes' prefix has no fields through Beats or OTLP
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_shipped_kubernetes_json_line_equals_the_line_in_its_file`
- Rerun: `container_json_lines:shipped` failed for the tester and passes now
- Cost: none known
- Upgrade: as for [T471](T471-shipped-json-line.md)

The fix of T471 unwrapped a JSON line only if it started with `{`. One after `TIME stdout F` is now unwrapped too, and has the fields, time and identity that it has in its file.
