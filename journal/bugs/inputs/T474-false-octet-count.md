# T474: a line that looks like an octet count discards the rest of a TCP syslog connection
- Class: S, L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/framing/syslog.rs`: `a_line_that_imitates_an_octet_count_hides_no_later_message`
- Rerun: `false_octet_count` failed for the tester and passes now
- Cost: in a connection whose first message ends at a newline, a later octet-counted message cannot contain one

syslog-ng forwards a message's newlines unescaped. A second line such as `500 <html>` or `999999999 <` was taken for an octet count, and that many bytes of all
hosts behind the relay were swallowed. One web request could write such a line.

If a connection's first message is delimited, a count now applies only if no delimiter lies within it. So a line can no longer consume the next one.
`mixed_syslog_framings_decode_at_any_read_size` had required such newlines to be kept, which is the same input as the bug's. It still does for streams that start with a count.
