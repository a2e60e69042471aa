# T43: a truncated sshd line blames an address in the user name
- Class: S
- State: a limit
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `an_sshd_line_that_a_relay_cuts_at_256_bytes_names_no_forged_address`, `a_message_that_sshd_truncated_names_no_address`
- Cost: a login attempt with an invalid name of over 64 characters gives no evidence against its address
- Remaining: a relay that cuts lines at under about 170 bytes, or that trims a padding of spaces after a long header, can still leave a forged address

## Release 0.3

**The limit.** In one history, a relay cut the line just after an address that the client put in its user name. In the other, a client at that address used the padding as its name.
The lines are equal. No account has a name that long, so sshd's line about an invalid user of over 64 characters, as written, now has no address.

## Release 0.2

sshd escapes each byte outside ASCII to five characters, and cuts its message at 500. A long name removed the real address,
and the parser took one from the name.

Requiring the usual end of the message is not enough: the client can write that end, and pad it with spaces that a relay
trims. sshd quotes at most 200 bytes of a name, so a cut message has at least 300 characters and dozens of backslashes. Such
a message now gets no fields. A login result without a port, which a relay has cut, gets no address. nginx cuts error entries
at 2,048 bytes, with the same effect, so an entry of 2,000 bytes gets no address either.

A syslog daemon with a much shorter limit, such as 256 bytes, can still cut a padded name so that the line is byte for byte a
whole one. That has no fix: a client at the named address, with the padding as its user name, causes the same line, and there it must count.
