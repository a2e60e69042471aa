# K7: a correlation published during an outage misses the vessel's attack
- Class: L
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_new_correlation_counts_settled_evidence_and_that_of_a_cut_off_vessel`
- Rerun: `new_correlation` already passed on 0.2
- Cost: none known

0.1 logged contributions to the rules then in use. Release 0.2 had fixed it by logging observations, from which a new rule derives
its facts.
