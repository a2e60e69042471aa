# T286: Dropbear, `su`, Cisco IOS and Unbound events match the rules of every `logsource`
- Class: W
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-rules/tests/sigma/routing.rs`: `dropbear_su_ios_and_unbound_match_only_their_own_sources`
- Rerun: `logsource_of_new_formats` failed for the tester and passes now
- Cost: none known

The list of the built-in parsers' datasets lacked these four, so their events passed for JSON that names no source. It now has every
`event.dataset` that a parser writes, and Linux's `auth` includes Dropbear and `su`.
