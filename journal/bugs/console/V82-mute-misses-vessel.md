# V82: a mute or unmute reaches a vessel only through that vessel's incident
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/sharing.rs`: `a_note_reaches_a_vessel_that_is_in_no_stored_verdict_and_a_mute_reaches_every_vessel`
- Cost: each mute takes about 300 bytes on every vessel's link, and one log entry for each vessel at the console

After an unmute from an incident ashore, a vessel kept the mute, and its outputs stayed silent. A mute from such an incident did not apply on board.

Mutes apply by entity, but were shared by incident. A console now sends each to every vessel, or for a site-local entity to that site.
That includes a mute whose incident a refilled console no longer has. A vessel's outputs report only the mutes of entities that it has an incident of.
