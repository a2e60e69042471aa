# V135: a guarded close covers an unseen login that is dated before the alert's last event
- Class: L
- State: open
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/reopening.rs`: `a_guarded_close_refuses_a_late_success_against_a_host_that_had_only_failures`, expected to fail
- Cost: none
- Remaining: such a login does not raise `scope_revision` if its host and account are already listed for failures

A remainder of V64. A slow shipper delivers a login after the analyst has read the incident, and the close is accepted.

`add_successes` takes any listed host or account for a success that the alert shows. A fix raises `scope_revision` for exactly the targets that are not among the successes in the alerts' evidence.
