# T591: equal JSON lines in a followed Docker or Kubernetes file count once
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `equal_json_lines_of_a_container_count_as_in_a_plain_file`
- Rerun: `container_json_lines:equal` failed for the tester and passes now
- Cost: none known

A file's equal documents were numbered by the whole line, which differs in the runtime's timestamp. Each was therefore the first, and all had the inner
document's fingerprint. For keyword rules on Docker's files, this was a regression of [T471](T471-shipped-json-line.md).

They are now numbered by the inner document if the outermost wrapper is Docker's or Kubernetes'. Under any other wrapper, equal documents in different
lines stay one event, since a shipper may have read one line twice, or a relay received it twice.
