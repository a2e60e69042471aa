# V107: the outputs of a node whose certificate has expired never start
- Class: L
- State: fixed
- Found by: reading the code, a model
- Test: `tests/system/renewal.rs`: `an_output_starts_on_a_node_whose_certificate_has_expired`
- Cost: its peers cannot hear it, so it may repeat their messages, as any node that is cut off

A node's outputs waited until it was ready, so that its peers hear its claims. A node with an expired certificate is never ready, so after a restart it sent nothing of what it had stored. That wait now ends at the expiry.
