# T49: half a line blames another address, and 22.0 is not 22
- Class: W
- State: partly fixed
- Found by: the inputs tester, a model
- Test: `tests/system/node/inputs.rs`: `a_partial_line_blames_nobody_and_counts_once_when_it_is_complete`; `crates/hmesh-node/src/input/file/tests.rs`: `a_restart_does_not_complete_a_half_written_line`; `crates/hmesh-event/tests/parsing/identity.rs`: `the_spellings_of_a_json_number_are_one_value`; `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_line_that_is_cut_after_its_entities_and_sent_again_counts_once`; expected to fail: `a_line_that_is_cut_in_an_optional_field_and_sent_again_counts_once`
- Rerun: `partial_lines` and `number_spelling` failed before and pass now
- Cost: a whole line without its newline is dropped, and counted, where it cannot be told from a cut one
- Remaining: a TCP syslog connection's only line counts twice if it is cut after its entities and then sent again whole, unless it is sshd's and is cut in the `ssh2` or `[preauth]` after its port
- Upgrade: a syslog sender that delimits its messages must delimit the last one too

The text left at the end of a TCP connection was taken for a line. It now counts only if it is the connection's only message,
or ends as sshd's messages and JSON do, and never if it ends with an address, a port or a name. Dropping all such text was
not possible: one-shot senders omit the newline. So a connection's first line that is cut after its entities, and sent again,
can still count twice.

The common case is now recognised by its grammar: a line of sshd that ends inside `from ADDRESS port PORT ssh2`, or inside a `[preauth]` after the port, is rejected.

No fix covers every format. Take two packet filter lines of one second, P, which ends with `MARK=0x1`, and W, which ends with `MARK=0x10`. A node gets P without a newline on one connection, and W on the next.
If a one-shot sender sent two packets' lines, the count must be 2. If the sender died before the last byte of W and sent it again, the count must be 1. The node receives the same bytes and the same closes in both.

A file's reader forgot at a restart that the file had a writer. The checkpoint now stores the first length that was seen.

`Event::get_all` returns JSON numbers in one spelling. The fields keep the text as sent.
