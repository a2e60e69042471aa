# T151: access lines after an nginx error entry give no evidence
- Class: W
- State: fixed for a declared format; otherwise T44's limit
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/error_log.rs`: `a_declared_source_counts_its_own_format_after_any_entry`, `an_entry_blocks_no_other_host_file_tag_stream_priority_or_sender`
- Cost: an undeclared file with both of nginx's logs gives no evidence, and is reported as `nginx_error_log`
- Upgrade to 0.3: write the access log to its own file or stream, or declare that file as `web_access`

## Release 0.3

The guess at where an entry ends is deleted ([declared-format.md](../../design/declared-format.md)). A declared file counts every line of its format, wherever it lies. A container's standard output is a source of its own, and needs no declaration.

## Release 0.2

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
([T44](T44-client-text-chooses-format.md)), so a parser must either skip the real lines or accept forged ones of every format.
