# T93: log text matches search filters, reaches the terminal, and shows another entity's lines
- Class: W
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `crates/hmesh-alerts/src/tests/incidents.rs`: `log_text_cannot_match_a_filter`; `src/commands/alerts.rs`: `json_has_no_control_character`; `tests/system/node/identity.rs`: `events_that_share_an_id_show_their_own_lines`; `crates/hmesh-alerts/src/tests/alerts.rs`: `a_line_without_a_stored_line_fingerprint_is_found_by_its_event`
- Rerun: in `console_leads`, `shared_event_id` failed on 0.2.0, and all cases pass now
- Cost: about 11 bytes for each stored line, and a second request for lines that are missing or that 0.2.0 stored
- Upgrade: an alert's evidence has a new field, `line_fingerprint`. Lines and alerts that 0.2.0 stored are looked up as before

The search index encodes filters as private-use characters, which log text could contain. They now separate words. `hmesh alerts --json` and
`hmesh entity --json` escape DEL and the C1 controls.

An original line was found by its time and fingerprint, which `event.id` determines. It is now also stored under a hash of the fingerprint
and the observation's values. A server asks for that first, and then for the fingerprint alone. The messages and the files keep their formats.
