# T46: accounts with escaped bytes become one user
- Class: W
- State: fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `escaped_bytes_of_a_user_name_are_decoded`
- Rerun: `escaped_user` (a copy that loads the rules of 0.1, as the built-in pack has changed) failed before and passes now
- Cost: none known
- Upgrade: such users appear under their real names

sshd logs `bjørn` as `bj\303\270rn`, and the last backslash was taken for the separator of `DOMAIN\user`. The formats that
escape (sshd, twice before authentication; access logs; Apache; Zeek) now decode the name first. Other formats do not, because
`CORP\300123` is an ordinary account there. Bytes that are not UTF-8 are read as Latin-1.
