# T477: RFC 5424 messages without a process id are not recognised in rsyslog's files
- Class: W
- State: open
- Found by: a tester, a model
- Test: expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_record_after_a_tag_without_a_colon_equals_its_rfc_5424_message`
- Rerun: `rfc5424_in_rsyslog_file` failed for the tester, and passed only with the fix that was undone
- Cost: none known
- Remaining: as in 0.2.1, CEF, FortiGate, JSON and web error messages that were sent as RFC 5424 without a process id are unrecognised in rsyslog's default files. They count if they are sent to the node directly

rsyslog writes such a message's tag, or `-`, without a colon. Only the name of a program with a parser is taken for that tag.

Failed attempt: a line that was otherwise unrecognised lost its first word if a known format followed. A client's text in an application's log
then forged events against any address, which is worse, so the fix was undone ([T590](bug-T590-text-after-two-words.md)).

No rule on the line's content can fix it. rsyslog writes `TIME unknown user CEF:0|…` for the host `unknown` and the tag `user`, and that must count. An application
writes the same bytes when a client gives the name `CEF:0|…`, and that must not. A nil tag has the same ambiguity, in `TIME rejected - CEF:0|…`.
