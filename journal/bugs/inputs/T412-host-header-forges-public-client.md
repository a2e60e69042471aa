# T412: a public client chooses its address in a file that starts with `$http_host`
- Class: S
- State: fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_rejected_request_with_a_second_public_address_has_no_client`
- Rerun: `host_header_forges_client` failed for the tester and passes now
- Cost: a request with status 400 has no address or user if a column before the time, other than the first, is another public address. That includes a user name, and the server's own address in `CLIENT - - HOST`

A Host header of `ADDRESS (x` with the user `a) b` hid the true client in a list of proxies. In a format without the ident column, no `-` followed the true client, so the test of
[T341](T341-extra-column-status-400.md) missed it.

The true client is always a whole word. A line with status 400 now has no address if such a word is a public address other than the chosen one. The remainder of
[T294](T294-client-chosen-address.md) is unchanged.
