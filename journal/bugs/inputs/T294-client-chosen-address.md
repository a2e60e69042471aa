# T294: a Host header or an NTLM workstation name becomes the client's address
- Class: S
- State: fixed for a declared format
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/declarations.rs`: `a_virtual_host_with_a_comma_is_not_the_client`, `a_host_header_selects_no_other_format_in_the_first_line`
- Cost: none
- Remaining: under `auto`, an access log that starts with `$host` or `$http_host` is as ambiguous as before
- Upgrade to 0.3: declare such a log as `web_access_vhost`

## Release 0.3

A declared source runs one parser, so a Host header selects no other ([declared-format.md](../../design/declared-format.md)). `web_access_vhost` says that the first word is a virtual host, and never a list of forwarded addresses.

## Release 0.2

A Host header of `ADDRESS - x` reads as the client and the start of a user name. Servers answer such a header with 400, so a line with that status
and two such readings now names no client. Event 4776's `Workstation` is only ever a host name.

The comma has no fix. `198.51.100.7, 10.0.0.9 - - …` is also what a log of `$proxy_add_x_forwarded_for` holds for a real client behind a private proxy,
and the two need different addresses.

A Host header can also imitate a line of sshd, netfilter or CEF; `hmesh parse` confirmed that. Once a file has had an access line with a virtual host, a
line with a request of status 400 is now an access line or nothing. The line alone cannot decide: a real CEF line can end in the same client text, and
would then be hidden. A network stream mixes logs, so it has no such state.
