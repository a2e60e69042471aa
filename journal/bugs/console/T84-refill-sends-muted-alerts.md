# T84: a refilled console sends muted alerts to its outputs
- Class: W
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_mute_and_its_end_apply_to_the_alerts_that_arrived_first`, `outputs_wait_for_the_first_exchange_of_annotations`
- Rerun: `mute_after_refill` failed for the tester and passes now
- Cost: after a console's start, new alerts wait for the outputs until the annotations have arrived, for at most 10 s

Whether an alert is forwarded was fixed at its insertion, and verdicts arrive before annotations. A mute, or its end, that arrives from
the mesh now decides that again for the entity's alerts. That alone still sent 28 of 40, because the outputs were faster than the
annotations. So they also wait for the first exchange.
