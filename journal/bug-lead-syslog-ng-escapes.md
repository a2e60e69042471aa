# Lead: syslog-ng's JSON doubles a line that is not UTF-8
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/shippers.rs`: `the_json_of_syslog_ng_keeps_the_identity_of_a_line_that_is_not_utf_8`
- Cost: none known
- Remaining: another program that writes `\xNN` for invalid bytes only, and reaches one node through syslog-ng's JSON and another path, counts such a line twice

syslog-ng 3.38's `format-json` writes the byte 0xE9 as the text `\xe9`, and every other path gives U+FFFD. It does not escape a backslash, so a program's own `\xe9` looks the same, as a run of it confirmed.

Decoding every escape would have doubled Apache's lines, which have many. The escapes are therefore decoded only outside web servers' lines, and only if all of them give invalid bytes.
