# T49: half a line blames another address, and 22.0 is not 22
- Class: W
- State: limit
- Found by: the inputs tester, a model
- Test: `tests/system/node/inputs.rs`: `a_partial_line_blames_nobody_and_counts_once_when_it_is_complete`; `crates/hmesh-ingest/src/input/file/tests/delimiters.rs`: `a_line_without_its_newline_is_reported_and_counts_once_it_has_it`; `crates/hmesh-event/tests/parsing/identity.rs`: `the_spellings_of_a_json_number_are_one_value`
- Cost: a sender that omits the delimiter of its only or last message gets no event for it
- Remaining: a whole line without its delimiter does not count. `hmesh_file_unterminated_bytes` and `partial_line` show it, and the node logs it
- Upgrade: end every line of a file, and every message over TCP, with its delimiter

A record now counts only with its delimiter, in files and over TCP, so no cut line counts, blames another address or counts twice. The guesses from a line's last word are deleted.

No fix counts the whole lines too. In one history a sender writes the whole line `… MARK=0x1` and no newline. In the other it dies before the last byte of `… MARK=0x10`, and sends that line
again. The node has the same bytes in both, and the first needs an event where the second needs none.

## Before 0.3

The text left at the end of a TCP connection was taken for a line. It now counts only if it is the connection's only message,
or ends as sshd's messages and JSON do, and never if it ends with an address, a port or a name. Dropping all such text was
not possible: one-shot senders omit the newline. So a connection's first line that is cut after its entities, and sent again,
can still count twice.

The common case is now recognised by its grammar: a line of sshd that ends inside `from ADDRESS port PORT ssh2`, or inside a `[preauth]` after the port, is rejected.

No fix covers every format. Take two packet filter lines of one second, P, which ends with `MARK=0x1`, and W, which ends with `MARK=0x10`. A node gets P without a newline on one connection, and W on the next.
If a one-shot sender sent two packets' lines, the count must be 2. If the sender died before the last byte of W and sent it again, the count must be 1. The node receives the same bytes and the same closes in both.

A file's reader forgot at a restart that the file had a writer. The checkpoint now stores the first length that was seen.

`Event::get_all` returns JSON numbers in one spelling. The fields keep the text as sent.
