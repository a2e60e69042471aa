# K38: a clock step deletes a node's alerts and triage state
- Class: L
- State: fixed
- Found by: an earlier tester, a model
- Test: `crates/hmesh-alerts/src/tests/expiry.rs`: `a_clock_step_deletes_nothing_even_across_a_restart`
- Rerun: `stress_clock_step` passes on 0.2
- Cost: none known

Release 0.2 had fixed it: an incident's age is the store's monotonic uptime.
