# T85: an acknowledged incident opens when it joins a closed one
- Class: W
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `an_acknowledged_incident_keeps_its_state_when_it_joins_a_closed_one`
- Rerun: `merged_incident_state` failed for the tester and passes now
- Cost: none known

The latest state of the union won, although that close was about other alerts. A close now names the annotations that it overrides, by their
alerts, and ends no other state.
