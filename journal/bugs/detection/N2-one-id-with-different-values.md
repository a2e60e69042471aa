# N2: events with one id and different counted values are one source
- Class: L
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-correlate/tests/correlate/sources.rs`: `events_with_one_id_and_different_counted_values_are_two_sources`; `crates/hmesh-sim/tests/simulation/promises.rs`: `events_that_share_their_id_break_no_promise`
- Rerun: `flood_sources` passes once its events of this case have `user.exists: true`. Without that, no built-in rule counts them, even with distinct ids. With it, `rules test` gives no alert on 0.2.3, and one now
- Cost: one comparison for each further entry of an event

The counter told the values apart, but both tests for two sources grouped entries by time and fingerprint. They now split a group that has two values in one stage of the rule.

Hashing the value into the fingerprint, as sums do, was rejected: stored indexes and 0.2.3's verdicts have the plain one, and an event with an array would become several in ordered rules.
Values of different stages are not compared, so copies that matched different rules under different packs stay one event.
