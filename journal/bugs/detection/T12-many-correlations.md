# T12: hundreds of correlations delay late cross-site alerts, and a short half-life disables thinning
- Class: P
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/costs.rs`: `a_scan_of_many_rules_with_few_facts_needs_few_calls`
- Rerun: `many_correlations` failed on 0.2 (55 s) and passes now (0.4 s). `unthinned_flood` already passed on 0.2
- Cost: none known

A feed's scan made one seek for each rule and run of partitions, whether or not the rule had facts, and 16 seeks a slice. The test's
500 rules took 10,687 calls.

A scan now skips a rule without facts in its time range, and reads one with few facts in a single pass. Release 0.2 had fixed the
thinning, by ending a slice after six half-lives.
