# T309: one host alerts if the upgrade from 0.1 splits one second's events, and a second collector gets the first part
- Class: W
- State: open
- Found by: an operator tester, a model
- Test: expected to fail: `crates/hmesh-correlate/tests/correlate/properties.rs`: `a_node_that_acknowledged_one_second_in_two_releases_is_its_only_source`
- Rerun: not rerun; its check is `upgrade_copies`
- Cost: none
- Remaining: one host alerts if a node acknowledged some events of one second under 0.1 and the others after its upgrade, and another upgraded node gets the first ones. The score is right

Take events A and B of one second, with equal values in every field that rules use. Node 1 logs one entry under 0.1 and then B under 0.2. Node 2 logs A under 0.2.

- If node 1's first entry was A, it acknowledged everything, and P1 forbids an alert.
- If it was B, which its sender repeated after the upgrade, node 1 never had A, and P2 needs an alert.

The logs of the two executions differ only in the fingerprint of the 0.1 entry. For a text line, that is another hash than 0.2's, over text that no entry holds. So for any logs of the first execution, other
lines give the same logs in the second, and no decider or verifier of the logs can answer both rightly. hmesh alerts in both, so it misses no episode.

The proof does not cover JSON events to which both releases give one fingerprint, nor a decider that fetches node 2's original lines and hashes them as 0.1 did. No code was tried for either.
