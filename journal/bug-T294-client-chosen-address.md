# T294: a Host header or an NTLM workstation name becomes the client's address
- Class: S
- State: partly fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_host_header_with_spaces_is_not_the_client`, `an_ntlm_workstation_is_not_an_address`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_virtual_host_with_a_comma_is_not_the_client`
- Rerun: `client_chosen_address` failed for the tester. Only its case `host_with_comma_from_private_client` still fails
- Cost: a request with status 400 and a space in its user name has no address or user. Nor does event 4776 if a relay writes its client's address as the workstation
- Remaining: if an access log starts with `$host` or `$http_host`, a client on a private network can choose its address. By reading, with `$http_host` any client can also start the line with a syslog header

A Host header of `ADDRESS - x` reads as the client and the start of a user name. Servers answer such a header with 400, so a line with that status
and a space in its user name now names no client. Event 4776's `Workstation` is only ever a host name.

The comma has no fix. `198.51.100.7, 10.0.0.9 - - …` is also what a log of `$proxy_add_x_forwarded_for` holds for a real client behind a private proxy,
and the two need different addresses.
