# Lead: syslog-ng's JSON doubles a line that is not UTF-8
- Class: W
- State: limit
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/shippers.rs`: `the_json_of_syslog_ng_keeps_the_identity_of_a_line_that_is_not_utf_8`, `an_escape_in_an_entry_of_journald_is_the_text_of_its_program`, `an_ambiguous_escape_in_the_json_of_syslog_ng_is_an_invalid_byte`
- Cost: none known
- Remaining: another program that writes `\xNN` for invalid bytes only, and reaches one node through syslog-ng's JSON and another path, counts such a line twice

syslog-ng 3.38's `format-json` writes the byte 0xE9 as the text `\xe9`, and every other path gives U+FFFD. It does not escape a backslash, so a program's own `\xe9` looks the same, as a run of it confirmed.

Decoding every escape would have doubled Apache's lines, which have many. The escapes are therefore decoded only outside web servers' lines, and only if all of them give invalid bytes.

journald's JSON also has a `MESSAGE`, whose escapes are always the program's own. The first version decoded those too; it no longer does.

**The two histories.** In one, a program logs the byte 0xE9 in a user name. In the other, it logs the four characters `\xe9`. syslog-ng sends the same JSON, and the node must sign a name before it acknowledges.
A plain copy has `caf\u{fffd}` in the first history and `caf\xe9` in the second, so either choice differs from one of them. The node assumes the byte. Decoding escapes on every path would merge both,
but would change the identity of stored lines, and merge names that differ.
