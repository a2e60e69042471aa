# N81: a relay that silently drops one node's entries can hide a copy from the ring
- Class: W
- State: open
- Found by: reading the code
- Test: none. It has not been observed
- Cost: none, since nothing has changed
- Remaining: it needs a faulty or compromised tree relay in a site that has none of the witness's events in the ring's index

An owner asks such a site only if it reports a lag. A late link, an announced backlog and a missing parent are reported within 3 s. Entries that a relay acknowledges and drops
are noticed only when a node below it exchanges a probe with their origin, or by the tree's repair. Asking every site for every witness would close this, at a satellite round trip for each vessel.
