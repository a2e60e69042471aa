# T181: alerts that failed once are never retried while new alerts keep arriving
- Class: H
- State: fixed
- Found by: a tester of this round's fixes, a model
- Test: `crates/hmesh-output/src/failure_tests.rs`: `failed_and_refused_alerts_are_retried_while_new_ones_keep_arriving`
- Rerun: `failed_alert_starvation` failed for the tester and passes now
- Cost: while both are waiting, new alerts share the output's time with retries

New alerts always went before retries. Since the fix of J3 a UDP batch takes 4 s, so one alert in 4 s was enough to prevent every retry. A slow webhook did the same.

Failed or refused alerts that are due now go next once two other batches have gone before them. Strict alternation was tried first, and put refused alerts ahead of a short burst of new ones. After a batch of retries, new alerts go first for as long as that batch took, so retries that time out cannot take all the time.
