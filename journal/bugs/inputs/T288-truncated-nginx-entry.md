# T288: a truncated nginx entry hides the next entries of every client
- Class: W
- State: fixed for a declared format; otherwise T44's limit
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/error_log.rs`: `a_declared_source_counts_its_own_format_after_any_entry`
- Cost: see T44

## Release 0.3

No entry's length is followed any more ([declared-format.md](../../design/declared-format.md)). Under `web_error`, every entry counts, whatever precedes it.

## Release 0.2

An entry without its context stayed open for 2,048 characters, but nginx's limit is in bytes. Spaces and newlines were not counted either.

The length is now in bytes, and a line that the node reads itself counts with its whitespace and newline. An entry that is open inside a user name
ends before the next line with a colon, which no name has.

A shipper drops blank lines and replaces invalid bytes with U+FFFD. So it sends the same for a truncated URL of newlines before a real entry as
for a short URL that contains a forged one ([T44](T44-client-text-chooses-format.md)).
