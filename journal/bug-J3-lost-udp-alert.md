# J3: a lost `syslog+udp` alert is recorded as delivered
- Class: L
- State: partly fixed
- Found by: reading the documents, a model
- Test: `crates/hmesh-console/src/output/udp.rs`: `an_address_that_reports_an_error_hides_no_other` (the pause after an error), `an_error_after_three_seconds_reaches_the_error_queue_and_fails_the_batch` (what a host that is down needs); expected to fail: `datagrams_that_a_full_socket_buffer_drops_are_not_delivered`
- Rerun: the new `udp_receiver_outage`: with the receiver's host down for 9 s, 0 of 100 alerts arrived before, and 100 of 100 now
- Cost: after each UDP batch the next alerts wait 4 s; at most about 140 alerts a second instead of 256 (computed); a crash repeats up to 1,024
- Remaining: a datagram that a firewall, a congested link or a full socket buffer drops without an ICMP error is recorded as delivered. `syslog+tcp` and `syslog+tls` have no such loss

While a UDP receiver's host was down, all alerts were recorded as delivered. The output waited 250 ms for an ICMP error, but "host unreachable" comes after 3 s of ARP requests, and Linux reports it
only with `IP_RECVERR`. A retry could also fall within the receiver's ICMP rate limit and look successful; that case did not fail in the one run.

The socket now has that option, a batch waits 4 s for an error, and a retry at least 2 s. Datagrams leave in bursts of 8, so that they fit the receiver's buffer.

The rest has no fix. RFC 5426 has no reply, so the sender observes the same whether a datagram arrived or was dropped silently. Whatever finite number of copies it sends, the execution
in which all are dropped looks like the one in which all arrive. So it either records a lost alert as delivered, or repeats every alert for ever.
