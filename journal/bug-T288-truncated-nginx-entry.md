# T288: a truncated nginx entry hides the next entries of every client
- Class: W
- State: partly fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_truncated_nginx_entry_hides_no_later_entry`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_truncated_url_of_spaces_hides_no_shipped_nginx_entry`
- Rerun: `nginx_truncated_utf8` failed for the tester and passes now
- Cost: none known
- Remaining: if a shipper sends nginx's error log, a 2,000-byte URL of whitespace or U+FFFD hides up to 2 KB of the next lines

An entry without its context stayed open for 2,048 characters, but nginx's limit is in bytes. Spaces and newlines were not counted either.

The length is now in bytes, and a line that the node reads itself counts with its whitespace and newline. An entry that is open inside a user name
ends before the next line with a colon, which no name has.

A shipper drops blank lines and replaces invalid bytes with U+FFFD. So it sends the same for a truncated URL of newlines before a real entry as
for a short URL that contains a forged one ([T44](bug-T44-client-text-chooses-format.md)).
