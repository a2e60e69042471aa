# T650: a late reply for the previous incident undoes a move on the analysts' page
- Class: P
- State: fixed
- Found by: a CI run on a busy machine
- Test: `crates/hmesh-alerts/web/tests/triage.test.js`: "a late reply for the previous incident does not undo a move"
- Rerun: that test fails without the fix, and passes with it
- Cost: none known

The test of the keyboard failed three times on a busy machine: two presses of `j` did not open the second incident. A move sets the address, and its `hashchange` event closes the previous pane.
A reply that arrived between the two wrote the previous incident into the address again. The new test forces that order; that it caused the failed runs is inferred.

A pane now leaves the selection alone once the address names another incident.
