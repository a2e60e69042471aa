# V86: no output is told of a reopening if a retroactive alert has joined the incident
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `a_retroactive_alert_does_not_keep_a_reopening_from_the_outputs`
- Cost: none

A reopening is not sent if the output gets a new alert of the incident. That test counted retroactive alerts, which such an output never gets. It now leaves them out.
