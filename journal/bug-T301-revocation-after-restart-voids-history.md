# T301: revoking a cut-off vessel's gateway voids its history if the remaining node has restarted
- Class: L
- State: partly fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_restarted_node_retains_the_history_of_its_revoked_gateway`, `a_node_that_missed_a_revocation_retains_nothing_that_the_key_sends_at_its_start`; expected to fail: `a_node_with_a_new_disk_retains_the_history_of_its_only_peer`
- Rerun: `revocation_after_restart` failed for the tester and passes now
- Cost: one more state value, `first-start`. A node that was stopped during a revocation, and then reaches only the revoked node for 10 s, retains what that sends, as a running node that is cut off with it does. If it learns of the revocation in its first 10 s, it does so 10 s later
- Remaining: the history is void if the only other running node of the site got its disk after the revocation, or if it had just started and stops again within 10 s of learning of it

A node that started after the revocation, and learned of it from the revoked node, retained only what its disk had at the start: the thief might have fed it forgeries and hidden the site's answer.

It now retains all if its disk is older than the revocation, and it either knows no third member or has run for 10 s, in which any valid peer would have told it.

Release 0.2.1 still voided the history if the node learned of the revocation within those 10 s, and knew a third member. The node now notes what it holds at that moment, and retains it
10 s later, unless another member's answer has arrived by then. It takes nothing from the revoked key meanwhile. The note is only in memory.

A new disk has no fix. In one execution the key is honest, its site has no other running node, and the history exists only there. In the other the site has long answered the revocation, and a thief
gives the new node forgeries, a member list of two and the revocation, while nobody else is in reach. The new node has the same inputs in both, for as long as the cut lasts, and the heal brings no record that dates the
entries in the first. Retaining at the heal if no answer has turned up would not do either: the answer may be on a node that is away.
