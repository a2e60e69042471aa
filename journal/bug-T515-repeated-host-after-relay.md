# T515: UniFi's sshd line is not recognised after a relay replaces its host
- Class: W
- State: open
- Found by: a model, from an unconfirmed lead
- Test: expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_repeated_host_name_is_skipped_after_a_relay_has_replaced_the_first`
- Rerun: `hmesh parse` shows it in 0.2.1 and now. A model wrote the line; syslog-ng was not run
- Cost: none known
- Remaining: `TIME 10.0.0.1 UDM-Pro sshd[812]: …` has no fields. It has them if the relay keeps the host name, or writes a colon after the second one

UniFi writes its host name twice, and the parser skips a word that equals the host. After a relay has replaced the first, the two differ.

No rule on the line's content can fix it. `TIME gate router sshd[1]: Failed password …` must count if `router` is a repeated host name. An application that logs
`TIME unknown user NAME` writes a line of the same form for a client's name, and that must not. Skipping one word for other formats caused [T590](bug-T590-text-after-two-words.md).
