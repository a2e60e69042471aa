# V110: a vessel keeps a reopening that the console no longer derives
- Class: W
- State: open
- Found by: reading the fix of V103
- Test: `crates/hmesh-alerts/src/tests/sharing_convergence.rs`: `a_reopening_ends_on_board_when_an_earlier_verdict_mutes_its_alert_ashore`, expected to fail
- Cost: none
- Remaining: on board, the incident stays open until the console shares another state

An alert reopens a closed incident ashore, and so on board. The console then learns that the alert was muted, from an earlier verdict of its episode, and closes the incident again.
On board it stays open until the next state. Nothing is hidden from the crew.

A shared state ends only with a newer annotation. A fix needs the console to read its own shared states from the log, and to withdraw one.
