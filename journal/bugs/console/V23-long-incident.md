# V23: storing an alert reads every alert of its incident
- Class: P
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `a_transaction_reads_the_alerts_of_a_muted_incident_once`
- Cost: each changed incident is read once more in a transaction

Each insert derived the incident's triage state, which reads all its alerts. 40,000 windows of one address took quadratic time, and delayed other rules' alerts by 11 to 16 s.

A transaction of up to 512 verdicts now derives the state once for each incident, after its last verdict. That also covers muted and closed incidents, whose alerts were decoded at each insert.
