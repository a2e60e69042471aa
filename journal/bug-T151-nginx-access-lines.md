# T151: access lines after an nginx error entry give no evidence
- Class: W
- State: partly fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `access_lines_that_share_a_log_with_nginx_entries_are_parsed`, `an_open_nginx_entry_hides_no_line_of_another_stream_priority_or_sender`, `an_ecs_access_document_may_follow_an_nginx_entry`, `a_debug_entry_ends_with_its_closing_quote`, `an_entry_without_a_connection_hides_no_line_and_ends_no_other_entry`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `another_program_may_share_a_file_with_nginx_entries`
- Rerun: `nginx_shared_log` failed for the tester and passes now. `client_text` still passes
- Cost: a JSON line near an entry is parsed twice; not measured
- Remaining: in a file that begins with an nginx entry, lines of a third format within 2,048 bytes of a connection's entry are not parsed, until one lies further away

The fix of T44 took every line within 2,048 bytes of an entry for a client's text, if the file had begun with an entry. nginx's
container image writes both logs to one file, and each 404 writes an entry before its access line.

An access line, as text or JSON, is now parsed after a complete entry. `context:` ends an entry as `client:` does. A container's
stream, a syslog priority and a UDP sender each have their own last entry.

This undoes a part of T44: a client that imitates the end of an entry can forge an access line, as the bytes are those of a shared
log. It could already forge an entry, and losing every probe of an ordinary setup is worse. So
`a_file_of_nginx_entries_admits_no_other_format_after_an_imitated_end` now forges a JSON access record with ECS fields, and its text
access line has moved to an expected failure of T44.

Three more cases are now parsed: an ECS document that has only the fields of a request, any line after an entry that belongs to no
connection, such as those of nginx's start, and the lines after a debug entry, which has no context and ends with its closing quote.

A third program's lines near a connection's entry are still skipped. One request can write the same bytes
([T44](bug-T44-client-text-chooses-format.md)), so a parser must either skip the real lines or accept forged ones of every format.
