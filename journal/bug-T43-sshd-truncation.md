# T43: a truncated sshd line blames an address in the user name
- Class: S
- State: partly fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_message_that_sshd_truncated_names_no_address`, `an_entry_that_nginx_truncated_names_no_address`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `an_sshd_line_that_a_relay_cuts_at_256_bytes_names_no_forged_address`
- Rerun: `sshd_truncation` (a copy that loads the rules of 0.1, as the built-in pack has changed) failed before and passes now
- Cost: such lines give no evidence against the real client either
- Remaining: behind a syslog daemon that cuts lines at about 256 bytes, a client can still choose the address

sshd escapes each byte outside ASCII to five characters, and cuts its message at 500. A long name removed the real address,
and the parser took one from the name.

Requiring the usual end of the message is not enough: the client can write that end, and pad it with spaces that a relay
trims. sshd quotes at most 200 bytes of a name, so a cut message has at least 300 characters and dozens of backslashes. Such
a message now gets no fields. A login result without a port, which a relay has cut, gets no address. nginx cuts error entries
at 2,048 bytes, with the same effect, so an entry of 2,000 bytes gets no address either.

A syslog daemon with a much shorter limit, such as 256 bytes, can still cut a padded name so that the line is byte for byte a
whole one. That has no fix: a client at the named address, with the padding as its user name, causes the same line, and there it must count.
