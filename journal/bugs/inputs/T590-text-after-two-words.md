# T590: a client's text after a timestamp and two words forges events
- Class: S
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `text_after_a_timestamp_and_two_words_selects_no_format`
- Rerun: `text_after_two_words:forge` and `:keyword` failed for the tester and pass now
- Cost: [T477](T477-tag-without-colon.md) is open again

The fix of T477 took any two words after a timestamp for rsyslog's host and tag. In `TIME unknown user NAME`, a name in CEF became
up to 1,000 failed logins of any address. `TIME WARN login_failed {…}` lost its text, so keyword rules missed it.

That fix is undone. No release had it.
