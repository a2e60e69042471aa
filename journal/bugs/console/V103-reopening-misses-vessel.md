# V103: an incident that reopens ashore stays closed on its vessel
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/sharing_convergence.rs`: `a_reopening_ashore_reaches_the_vessel_until_the_next_close`, `a_console_and_its_vessels_converge_over_random_histories`
- Cost: one entry on the vessel's link for each reopening
- Remaining: a muted incident on board that reopens for a port's event is listed as open, but the crew's output gets no message

An analyst closed a vessel's incident, and an alert or event in a port reopened it. On board it stayed closed.

Each store derives a reopening from its own alerts and events, and only annotations were shared. The console now shares the state that it has derived: see
[notes on board](../../design/notes-on-board.md#derived-states).
