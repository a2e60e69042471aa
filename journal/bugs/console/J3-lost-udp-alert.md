# J3: a lost `syslog+udp` alert is recorded as delivered
- Class: L
- State: limit
- Found by: reading the documents, a model
- Test: `crates/hmesh-output/src/tests.rs`: `an_alert_that_syslog_may_have_lost_counts_as_unacknowledged_and_never_as_delivered`; `crates/hmesh-output/src/udp.rs`: `an_error_after_three_seconds_reaches_the_error_queue_and_fails_the_batch`
- Cost: after each UDP batch the next alerts wait 4 s
- Remaining: a datagram that is dropped without an ICMP error is lost. It counts as unacknowledged. `relp://` has no such loss

The two histories: the datagram arrived, or was dropped silently. It no longer counts as delivered, and the console has RELP outputs ([outputs.md](../../design/outputs.md)).

## Before 0.3

While a UDP receiver's host was down, all alerts were recorded as delivered. The output waited 250 ms for an ICMP error, but "host unreachable" comes after 3 s of ARP requests, and Linux reports it
only with `IP_RECVERR`. A retry could also fall within the receiver's ICMP rate limit and look successful; that case did not fail in the one run.

The socket now has that option, a batch waits 4 s for an error, and a retry at least 2 s. Datagrams leave in bursts of 8, so that they fit the receiver's buffer.

The rest has no fix. RFC 5426 has no reply, so the sender observes the same whether a datagram arrived or was dropped silently. Whatever finite number of copies it sends, the execution
in which all are dropped looks like the one in which all arrive. So it either records a lost alert as delivered, or repeats every alert for ever.
