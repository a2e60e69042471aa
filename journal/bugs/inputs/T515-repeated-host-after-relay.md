# T515: UniFi's sshd line is not recognised after a relay replaces its host
- Class: W
- State: fixed for a declared format
- Found by: a model, from an unconfirmed lead
- Test: `crates/hmesh-event/tests/parsing/declarations.rs`: `a_repeated_host_name_is_skipped_after_a_relay_has_replaced_the_first`
- Cost: none
- Remaining: undeclared, such lines are unrecognised, and counted as such

## Release 0.3

`formats = { "UDM-Pro" = "auto" }` makes the second name a tag, under which the program's own tag may follow ([declared-format.md](../../design/declared-format.md)). `format = "sshd"` works too.

## Release 0.2

UniFi writes its host name twice, and the parser skips a word that equals the host. After a relay has replaced the first, the two differ.

No rule on the line's content can fix it. `TIME gate router sshd[1]: Failed password …` must count if `router` is a repeated host name. An application that logs
`TIME unknown user NAME` writes a line of the same form for a client's name, and that must not. Skipping one word for other formats caused [T590](T590-text-after-two-words.md).
