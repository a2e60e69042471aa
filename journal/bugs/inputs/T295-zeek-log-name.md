# T295: Zeek records are given to the wrong log, or to none
- Class: W
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_shipper_may_interleave_the_headers_of_two_zeek_logs`; `crates/hmesh-rules/tests/sigma/routing.rs`: `a_zeek_record_without_a_log_name_is_not_excluded`
- Rerun: `zeek_log_name` failed for the tester and passes now
- Cost: a rule for one Zeek log can match a JSON record of another log that has no `_path` and the same field

A JSON record without `_path`, of a log that the parser does not infer, got the dataset `zeek.log`, which excluded it from the rules of every log. It now
counts as an event that names no source, for the rules of such logs.

The lines of a TSV header were joined by their syslog tag alone. They are now joined by host and file too, and a row prefers the header of its own file.
