# T301: revoking a cut-off vessel's gateway voids its history if the remaining node has restarted
- Class: L
- State: limit
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_restarted_node_retains_the_history_of_its_revoked_gateway`, `a_node_with_a_new_disk_retains_nothing_that_only_the_revoked_key_has_given_it`
- Cost: none
- Remaining: the history is void if the only other running node of the site got its disk after the revocation, or had just started and stops again within 10 s of learning of it. Events count again when they are sent to a valid node

The two histories: a node with a new disk gets the revoked key's entries, and then its revocation, from that key alone. The entries are the owner's history, or a thief's forgeries.
The inputs are equal, so the node retains nothing.

## Up to release 0.2.3

A node that started after the revocation, and learned of it from the revoked node, retained only what its disk had at the start: the thief might have fed it forgeries and hidden the site's answer.

It now retains all if its disk is older than the revocation, and it either knows no third member or has run for 10 s, in which any valid peer would have told it.

Release 0.2.1 still voided the history if the node learned of the revocation within those 10 s, and knew a third member. The node now notes what it holds at that moment, and retains it
10 s later, unless another member's answer has arrived by then. It takes nothing from the revoked key meanwhile. The note is only in memory.

A new disk has no fix. In one execution the key is honest, its site has no other running node, and the history exists only there. In the other the site has long answered the revocation, and a thief
gives the new node forgeries, a member list of two and the revocation, while nobody else is in reach. The new node has the same inputs in both, for as long as the cut lasts, and the heal brings no record that dates the
entries in the first. Retaining at the heal if no answer has turned up would not do either: the answer may be on a node that is away.
