# T477: RFC 5424 messages without a process id are not recognised in rsyslog's files
- Class: W
- State: fixed for a declared format
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/declarations.rs`: `a_record_after_a_tag_without_a_colon_equals_its_rfc_5424_message`
- Cost: none
- Remaining: undeclared, such lines are unrecognised, and counted as such

## Release 0.3

A key of `formats` is a tag with or without its colon, and a declared format may follow one word after the host ([declared-format.md](../../design/declared-format.md)).

## Release 0.2

rsyslog writes such a message's tag, or `-`, without a colon. Only the name of a program with a parser is taken for that tag.

Failed attempt: a line that was otherwise unrecognised lost its first word if a known format followed. A client's text in an application's log
then forged events against any address, which is worse, so the fix was undone ([T590](T590-text-after-two-words.md)).

No rule on the line's content can fix it. rsyslog writes `TIME unknown user CEF:0|…` for the host `unknown` and the tag `user`, and that must count. An application
writes the same bytes when a client gives the name `CEF:0|…`, and that must not. A nil tag has the same ambiguity, in `TIME rejected - CEF:0|…`.
