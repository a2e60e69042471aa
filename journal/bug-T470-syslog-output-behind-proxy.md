# T470: a `syslog+tcp` output loses alerts while its receiver is down behind a TCP proxy
- Class: L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-console/src/output/syslog.rs`: `the_close_of_a_proxy_without_a_backend_is_no_confirmation`, `a_prompt_or_slow_receiver_confirms_the_first_attempt`; expected to fail: `the_close_of_a_proxy_after_a_long_timeout_is_no_confirmation`
- Rerun: `syslog_output_through_proxy` failed for the tester and passes now, also with HAProxy 2.6 with and without `check`. `slow_syslog_receiver`, `refused_alert_blocks_output` and `console_outputs` pass. Without the hold time, the first test fails
- Cost: each TCP or TLS batch of up to 64 alerts takes 0.2 s longer, for which the next one waits. A receiver that closes after 1 to 4 s gets an empty connection for 4 s more
- Remaining: alerts are lost if a proxy without a backend closes after 0.2 to 1 s or after over 4 s, or gets its backend back just before the empty connection
- Upgrade: a receiver that closes each connection itself within 0.2 s gets its alerts again and again

The console closed right after a batch, so a proxy that read it and gave up looked like a receiver that answers the close. A syslog receiver does not close first. So the connection now stays open for 0.2 s,
and a close in that time is a failure.

A close after 1 to 4 s may come from a slow receiver or from a proxy that has retried. An empty connection tells them apart without a duplicate, because only the receiver keeps it open. After it has failed,
batches stay open for 4 s until one is delivered.

The rest has no complete fix. Syslog has no acknowledgement. For any time that the console waits, a proxy with a longer timeout reads the batch and closes after the console's close, with the same
segments at the same times as a receiver that took that long to store it.
