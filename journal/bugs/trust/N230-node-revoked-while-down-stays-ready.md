# N230: a node that was revoked while it was down stays ready, if it can dial no other site
- Class: P
- State: open
- Found by: a test of renewals
- Test: `a_node_that_was_revoked_while_down_learns_it_from_its_own_site`, an expected failure
- Cost: none
- Remaining: in a fleet's only shore site, such a node answers `/readyz` with 200 and does not report `key_revoked`. Its peers refuse it as they should

A node learns of its own revocation from a peer that it dials. Members answer its pings with a refusal, which names no record, and it dials only responsive members. With another site in reach, it learns of it there.

A refused node could dial the member that refused it, which already answers such a connection with the revocation.
