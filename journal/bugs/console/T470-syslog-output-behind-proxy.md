# T470: a `syslog+tcp` output loses alerts while its receiver is down behind a TCP proxy
- Class: L
- State: limit
- Found by: a tester, a model
- Test: `crates/hmesh-output/src/tests.rs`: `an_alert_that_syslog_may_have_lost_counts_as_unacknowledged_and_never_as_delivered`; `crates/hmesh-output/src/relp_tests.rs`: `an_alert_without_a_response_is_not_delivered_whenever_the_connection_closes`; `crates/hmesh-output/src/syslog.rs`: `the_close_of_a_proxy_without_a_backend_is_no_confirmation`
- Cost: each TCP or TLS syslog batch stays open for 0.2 to 4 s
- Remaining: over syslog, a proxy without a backend can still discard alerts. They count as unacknowledged. `relp://` has no such loss
- Upgrade: syslog outputs count in `hmesh_output_unacknowledged_alerts_total`, and no longer in `hmesh_output_delivered_alerts_total`

The two histories: the receiver stored the batch and closed, or a proxy discarded it and closed. Syslog now claims neither, and the console has RELP outputs ([outputs.md](../../design/outputs.md)).

## Before 0.3

The console closed right after a batch, so a proxy that read it and gave up looked like a receiver that answers the close. A syslog receiver does not close first. So the connection now stays open for 0.2 s,
and a close in that time is a failure.

A close after 1 to 4 s may come from a slow receiver or from a proxy that has retried. An empty connection tells them apart without a duplicate, because only the receiver keeps it open. After it has failed,
batches stay open for 4 s until one is delivered.

The rest has no complete fix. Syslog has no acknowledgement. For any time that the console waits, a proxy with a longer timeout reads the batch and closes after the console's close, with the same
segments at the same times as a receiver that took that long to store it.
