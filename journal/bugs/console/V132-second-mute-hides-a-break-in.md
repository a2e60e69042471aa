# V132: a second mute hides a break-in that happened between two mutes
- Class: L
- State: open
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/reopening.rs`: `an_event_between_two_mutes_opens_the_muted_incident`, expected to fail
- Cost: none
- Remaining: a second mute closes an incident that the end of the first had reopened, and an event of the gap that arrives later opens nothing

A remainder of V63. `find_outlasted_end` compares an incident's events only with the end of the last mute, and forgets the gaps between mutes.

A fix tests the known event times against every gap, and records that reopening as an annotation.
