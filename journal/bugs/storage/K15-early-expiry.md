# K15: a shore at its disk budget expires evidence that a cut-off vessel needs
- Class: L
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_full_shore_refuses_events_and_keeps_the_evidence_that_an_absent_vessel_needs`
- Rerun: `early_expiry` passes on 0.2: all 8 small shores refused events, and missed no episode
- Cost: a site whose archives are full refuses events

Release 0.2 had fixed this. A site's archives keep the whole retention period, whatever their budget.
