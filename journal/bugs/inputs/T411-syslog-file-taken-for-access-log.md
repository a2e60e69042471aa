# T411: one line makes a syslog file an access log
- Class: W
- State: fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_syslog_line_with_an_address_and_a_nil_tag_starts_no_access_log`
- Rerun: `syslog_file_taken_for_access_log` failed for the tester and passes now
- Cost: none known

The fix of [T294](T294-client-chosen-address.md) took the timestamp of `TIME 10.0.0.5 - link up` for a virtual host. Later lines that ended like a request with status 400 were then not parsed.

Only a line that was parsed as an access line now marks the file. `hmesh parse` keeps no such state, so in a real access log it still shows the fields that a Host header has imitated.
