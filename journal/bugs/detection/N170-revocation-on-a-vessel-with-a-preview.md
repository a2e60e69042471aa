# N170: a revocation on a vessel with a preview hides a cross-site episode
- Class: L
- State: fixed
- Found by: the simulator, default seed 509 on 0.3.2
- Test: `crates/hmesh-proto/src/tests/metered_uplink.rs`: `a_void_verdict_on_board_does_not_keep_the_episode_s_facts_from_the_ring`
- Cost: a revocation restarts a preview

A gateway answered no watch of an episode with a logged verdict. In the seed, that verdict's decider was revoked with `--void-history`, and the rest of the episode was ashore.
The ring never got the vessel's facts, and beyond a daily budget no backlog brought them. The gateway now skips only the episodes that it has marked as decided, which a revocation reverses.

The test then found a second cause. The preview also had the facts of the revoked node. An owner cannot tell that a position is revoked unless it holds that log, so it put them into its witness,
and awaited proofs that the mirror refused. A preview now omits revoked entries.
