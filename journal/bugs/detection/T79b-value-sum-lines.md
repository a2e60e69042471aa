# T79b: the original lines of a `value_sum` alert are reported as not kept
- Class: W
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `the_evidence_of_a_sum_has_the_fingerprints_of_its_lines`; `parts/lookups.rs`: `an_event_that_only_a_sum_lists_has_the_fingerprint_of_its_line`
- Rerun: `value_sum_lines` failed for the tester and passes now
- Cost: none known

A fact of a sum has a fingerprint that also hashes the amount, while lines are stored under the observation's. An alert's evidence now has
the observation's, and so do the events of `/v1/entity`, which had the same fault.
