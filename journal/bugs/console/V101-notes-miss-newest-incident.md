# V101: a note, state or assignee reaches only one of a vessel's incidents
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/sharing_convergence.rs`: `a_note_reaches_each_incident_on_board_is_reported_once_and_expires_with_the_last`, `a_console_and_its_vessels_converge_over_random_histories`
- Cost: one entry on the vessel's link for each further alert of an annotated incident that the vessel may have

An address attacked a vessel, a port, the vessel and a port in consecutive windows. The console had one incident and the vessel two. Only the older got the analyst's actions.

A copy named one alert, and applied to that alert's incident alone. The console now also tells the vessel which alerts are one incident ashore: see
[notes on board](../../design/notes-on-board.md#anchors). A vessel of release 0.3.3 still applies a copy to one incident, now the newest.

The same cause lost annotations for a vessel beyond an incident's 128 listed sites, and those whose anchor had expired before a console's refill. Both are now shared.
