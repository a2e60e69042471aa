# T309: one host alerts if the upgrade from 0.1 splits one second's events, and a second collector gets the first part
- Class: W
- State: a limit
- Found by: an operator tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/properties.rs`: `entries_of_release_0_1_that_may_be_other_events_hide_no_episode`, `a_node_holds_the_events_to_which_release_0_1_gave_the_same_fingerprint`
- Cost: none
- Remaining: one host can alert if a node acknowledged some lines of one second under 0.1 and the others after its upgrade, and another upgraded node gets the first ones. The score is right

The two histories are below. hmesh alerts in both, so that it misses no episode.

## Until 0.2.3

Take events A and B of one second, with equal values in every field that rules use. Node 1 logs one entry under 0.1 and then B under 0.2. Node 2 logs A under 0.2.

- If node 1's first entry was A, it acknowledged everything, and P1 forbids an alert.
- If it was B, which its sender repeated after the upgrade, node 1 never had A, and P2 needs an alert.

The logs of the two executions differ only in the fingerprint of the 0.1 entry. For a text line, that is another hash than 0.2's, over text that no entry holds. So for any logs of the first execution, other
lines give the same logs in the second, and no decider or verifier of the logs can answer both rightly. hmesh alerts in both, so it misses no episode.

The proof does not cover JSON events to which both releases give one time and fingerprint. A search now counts such entries as copies in the test by node.
The check of a verdict does not, so the verdicts of 0.2.0 and 0.2.1 stay valid. The separate test of an inner correlation is unchanged.

A decider could also fetch node 2's original lines and hash them as 0.1 did. That was not tried: it needs 0.1's parser, and those lines are cut at 8 KiB and may be deleted.
