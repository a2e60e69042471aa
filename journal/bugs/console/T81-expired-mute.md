# T81: a mute that has ended hides later alerts about earlier events
- Class: L
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_mute_that_has_ended_covers_only_the_events_of_its_period`
- Rerun: `expired_mute` failed for the tester and passes now
- Cost: none known

`is_muted` bounded the decision only from below and the event only from above. Now one of the two must also lie within the mute's period.
