# T477: RFC 5424 messages without a process id are not recognised in rsyslog's files
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_record_after_a_tag_without_a_colon_equals_its_rfc_5424_message`
- Rerun: `rfc5424_in_rsyslog_file` failed for the tester and passes now
- Cost: an unrecognised line without a tag is tried as four more formats
- Upgrade: such a line now has the identity of its original message. If a keyword rule matched it unparsed, a copy at a 0.2.1 node counts once more

rsyslog writes such a message's tag, or `-`, without a colon. Only the name of a program with a parser was taken for that tag.

A line that is otherwise unrecognised now loses its first word if CEF, FortiGate's pairs, a web server's error entry or JSON of a known format follows.
Other JSON stays text, as `TIME INFO request {"id":1}` is also an application's ordinary line.
