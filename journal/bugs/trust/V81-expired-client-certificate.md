# V81: an expired client certificate still opens connections, and a refused shipper is not counted
- Class: S
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/node/lifecycle.rs`: `each_tls_12_connection_checks_the_client_certificate_again`, `syslog_over_tls_requires_a_client_certificate_and_sends_no_session_ticket`
- Cost: each TLS 1.2 connection needs a full handshake, as those of TLS 1.3 did

Listeners sent no TLS 1.3 tickets, but kept rustls's cache of TLS 1.2 sessions, and a resumption checks no certificate. The cache is now off.

A failed handshake was only an informational line. One that either side refuses now counts as `tls_handshake` in `hmesh_drops_total`, with a warning at each power of two.
