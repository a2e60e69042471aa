# N86: a vessel serves no scores after a refill that follows the revocation of its site's authority
- Class: P
- State: open
- Found by: the simulator, default seed 59, with the timing of the commit that added the filters of flooded events
- Test: none. The seed depends on timing
- Cost: none, since nothing has changed
- Remaining: `/v1/score` answered 503 on that vessel until the run ended, 57 s after the refill began

Both nodes of a vessel lost their disks, and its uplink failed before the refill began. An operator on board then revoked the site's authority, keeping one node, which got a new key. After the heal, a mirror offered 260 entries of both former logs.
With the earlier timing, 247 of them arrive before the revocation and the seed passes. No filter is sent on that vessel.

The cause was not traced. It resembles [S6](S6-refill-awaits-void-entries.md): the gateway probably awaits entries that it refuses.
