# T240: a numeric account in sshd's `[preauth]` lines is decoded twice
- Class: W
- State: fixed
- Found by: a tester's lead, confirmed in OpenSSH's source by a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `escaped_bytes_of_a_user_name_are_decoded`
- Rerun: no check exists
- Cost: before OpenSSH 10.3, a Latin-1 name whose only such letter precedes a digit is read as an account in these lines

OpenSSH escaped the messages of its unprivileged process twice, and since 10.3 (commit e4cc5ab0e) escapes them once. The parser always decoded
twice, so `CORP\\204511` became `CORP`, the byte 0x84 and `511`.

A message whose only escape is a backslash before four or more digits is now decoded once. The other reading would not be UTF-8.
