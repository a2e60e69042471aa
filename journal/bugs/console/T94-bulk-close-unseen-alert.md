# T94: a bulk close closes an alert that arrived after the selection
- Class: W
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `crates/hmesh-alerts/web/tests/triage.test.js`: `a bulk close leaves an incident open that gained an alert after the selection`
- Rerun: the tester's check was not run; the test does the same in Chromium
- Cost: none known

The page read `last_sequence` from rows that every poll replaces. It now records the value when a row is checked.
