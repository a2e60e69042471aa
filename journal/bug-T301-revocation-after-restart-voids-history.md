# T301: revoking a cut-off vessel's gateway voids its history if the remaining node has restarted
- Class: L
- State: partly fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_restarted_node_retains_the_history_of_its_revoked_gateway`, `a_node_that_missed_a_revocation_retains_nothing_that_the_key_sends_at_its_start`; expected to fail: `a_node_with_a_new_disk_retains_the_history_of_its_only_peer`
- Rerun: `revocation_after_restart` failed for the tester and passes now
- Cost: one more state value, `first-start`. A node that was stopped during a revocation, and then reaches only the revoked node for 10 s, retains what that sends, as a running node that is cut off with it does
- Remaining: the history is void if the only other running node of the site got its disk after the revocation, or if it started under 10 s before it learned of it and a third node is enrolled

A node that started after the revocation, and learned of it from the revoked node, retained only what its disk had at the start: the thief might have fed it forgeries and hidden the site's answer.

It now retains all if its disk is older than the revocation, and it either knows no third member or has run for 10 s, in which any valid peer would have told it.

The rest has no fix. A new disk that has heard only the revoked node, or any node in its first seconds, has the same inputs if that node is honest and the others are absent, or if a thief
replays the revocation after the site has answered it. The first must retain everything, and the second nothing.
