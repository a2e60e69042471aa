# V135: a guarded close covers an unseen login that is dated before the alert's last event
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/reopening.rs`: `a_guarded_close_refuses_a_late_success_against_a_host_that_had_only_failures`
- Cost: a close is also refused once if the follower then finds an earlier login that the alerts do not list

A remainder of V64. A slow shipper delivers a login after the analyst has read the incident, and the close is accepted.

`add_successes` took any listed host or account for a success that the alert shows. `scope_revision` now rises for exactly the new targets that are not among the successes in the alerts' evidence.
