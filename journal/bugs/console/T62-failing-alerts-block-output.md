# T62: alerts that a receiver fails on block the others
- Class: H
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-output/src/failure_tests.rs`: `alerts_that_fail_promptly_or_slowly_block_no_other`, `alerts_that_reset_a_syslog_connection_block_no_other_after_an_outage`, `a_syslog_receiver_that_cannot_finish_a_full_batch_gets_smaller_ones`, `failed_alerts_are_retried_in_rotation_and_hide_no_refused_one`
- Rerun: `refused_alert_blocks_output`, `:outage` and `slow_syslog_receiver` failed before and pass now
- Cost: a receiver that answers 5xx without `Retry-After` gets each new alert once, without a pause, and up to four retries a second. After a failure that took over 1 s, up to 63 first attempts run at once

Behind 20 alerts that a receiver answered with 503, a close or a reset, an acceptable alert had not arrived after 120 s. A slow rsyslog got 70 of 100 alerts in 454 messages.

Every failure other than a 4xx paused all new alerts, for up to 16 s each. A failed syslog batch was sent again unchanged. The queue was ordered by failure count and read 64 entries deep, so an
alert with many failures waited for the others to catch up, and 64 failing alerts hid all refused ones.

Now only a failed connection, status 429 and `Retry-After` pause new alerts. Failed alerts rotate, each group is read separately, and a longer pause is followed by more retries. A syslog batch shrinks to one alert after a failure, and
doubles while the receiver confirms promptly. The slow rsyslog got 100 of 100 in 164 messages.

An output still has one attempt at a time, apart from the concurrent first attempts. So a new alert can wait for the 15 s timeouts of one batch, and an alert that has itself failed waits its turn
behind other failed ones. Retries are never concurrent, because a slow receiver that processes abandoned requests would never catch up.
