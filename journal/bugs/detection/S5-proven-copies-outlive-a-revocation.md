# S5: a voided node's copies go on hiding a cross-site episode
- Class: L
- State: fixed
- Found by: the simulator, `random` seed 0, once the oracle ignored void copies
- Test: `crates/hmesh-sim/tests/simulation/promises.rs`: `an_episode_that_a_vessel_s_copies_had_hidden_meets_the_deadline_once_they_are_void`
- Cost: after each revocation, ring owners prove the copies of hidden episodes once more. The alert follows the revocation by about 21 s

One node had a copy of every event of an attack on several sites, so there was no episode. After `--void-history` of that node there is one, but no alert came until the ring owners restarted.

[T38](../trust/T38-voided-copies.md) relied on the owners' audits to drop revoked copies. An audit skips the copies that it has proven before, and a revocation did not empty that set. It now does.

The first guess was that the audit's three attempts exceeded the deadline. Ending them at a proof that shows the revocation changed nothing, and was undone.
