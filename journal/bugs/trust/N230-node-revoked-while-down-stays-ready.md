# N230: a node that was revoked while it was down stays ready, if it can dial no other site
- Class: P
- State: fixed
- Found by: a test of renewals
- Test: `a_node_that_was_revoked_while_down_learns_it_from_its_own_site`
- Cost: none

A node learns of its own revocation from a peer that it dials. Members answer its pings with a refusal, which names no record, and it dialled only responsive members.

A refused node now dials the member that refused it, which answers such a connection with the revocation.
