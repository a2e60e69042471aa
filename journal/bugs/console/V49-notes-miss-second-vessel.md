# V49: notes, state and mutes never reach the second vessel of an incident
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/sharing.rs`: `a_note_reaches_a_vessel_that_is_in_no_stored_verdict_and_a_mute_reaches_every_vessel`
- Cost: a vessel with events of an incident gets its notes even if it has none of its alerts

An annotation was sent only under an alert whose stored evidence named the vessel, and a console stores an episode's first verdict.

Without such an alert, it is now sent under each rule's alert at the vessel's last event. A node stores one of those copies.
