# T294: a Host header or an NTLM workstation name becomes the client's address
- Class: S
- State: partly fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_host_header_with_spaces_is_not_the_client`, `an_ntlm_workstation_is_not_an_address`, `a_host_header_selects_no_other_format_in_an_access_log_file`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_virtual_host_with_a_comma_is_not_the_client`, `a_host_header_selects_no_other_format_in_the_first_line`
- Rerun: `client_chosen_address` failed for the tester. Only its case `host_with_comma_from_private_client` still fails
- Cost: a request with status 400 and two possible clients has no address or user. In a file with virtual hosts, a line of another format that ends like such a request is not parsed. Nor does event 4776 if a relay writes its client's address as the workstation
- Remaining: if an access log starts with `$host` or `$http_host`, a client on a private network can choose its address. With `$http_host` any client can imitate another format, if the log is shipped, or before the first ordinary line of a file

A Host header of `ADDRESS - x` reads as the client and the start of a user name. Servers answer such a header with 400, so a line with that status
and two such readings now names no client. Event 4776's `Workstation` is only ever a host name.

The comma has no fix. `198.51.100.7, 10.0.0.9 - - …` is also what a log of `$proxy_add_x_forwarded_for` holds for a real client behind a private proxy,
and the two need different addresses.

A Host header can also imitate a line of sshd, netfilter or CEF; `hmesh parse` confirmed that. Once a file has had an access line with a virtual host, a
line with a request of status 400 is now an access line or nothing. The line alone cannot decide: a real CEF line can end in the same client text, and
would then be hidden. A network stream mixes logs, so it has no such state.
