# T154: a numeric account after a domain is decoded as an escape
- Class: W
- State: fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `an_account_that_looks_like_another_format_s_escape_is_not_decoded`
- Rerun: `parser_regressions:numeric_account` failed for the tester and passes now. `escaped_user` still passes
- Cost: none known

The fix of T46 decoded both octal and hexadecimal escapes in every format that it covered, so `CORP\204511` lost its separator. Now
sshd's names are decoded as octal, those of access logs, Apache's error log and Zeek as hexadecimal, and those of nginx's error
log not at all.
