# V132: a second mute hides a break-in that happened between two mutes
- Class: L
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/reopening.rs`: `an_event_between_two_mutes_opens_the_muted_incident`
- Cost: none
- Remaining: a second mute still hides the gap's other events: failures, and a login against an account and host that had one before the gap
- Expected failure: `crates/hmesh-alerts/src/tests/reopening.rs`: `a_repeated_login_between_two_mutes_opens_the_muted_incident`

A remainder of V63. `find_outlasted_end` compared an incident's events only with the end of the last mute, and forgot the gaps between mutes.

It now also tests the first success against each account and host against every gap. That time does not move with later events, so the result depends on no order of arrival, and only a close ends it.
Of the other events an incident keeps only the latest time. A fix for those must record the reopening as an annotation, and let a mute cover only what its author has seen.
