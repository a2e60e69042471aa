# V49: notes, state and mutes never reach the second vessel of an incident
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/sharing.rs`: `a_note_reaches_a_vessel_that_is_in_no_stored_verdict_and_a_mute_reaches_every_vessel`
- Cost: a vessel with events of an incident gets its notes even if it has none of its alerts

An annotation was sent only under an alert whose stored evidence named the vessel, and a console stores an episode's first verdict.

The console now sends it under an alert that the vessel may have, and links all such alerts: see [notes on board](../../design/notes-on-board.md#anchors).
It also scans an incident again when the follower adds a site, so a note that precedes the vessel's events arrives too.
