# V6: a site leaves an episode to the ring, and the ring leaves it to the site
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/deferral.rs`: all tests; the invariant "only a verdict, expiry, the rule's scope or a search without a witness ends a candidate" in every simulated run
- Cost: a deferred candidate stays in memory until its window expires, and a node searches up to four of them a second. The ring reads up to 16,384 facts if the newest 256 are of one site and its watch has several

One port had the first 8 events of a host. Five collectors of another port then got all 300, so no node had every event. The episode had no alert, even after restarts.

The first port's copies refuted the second port's earliest witness, so that left the episode to the ring. The ring took the episode's sites from its witness and the newest 256 facts. Those named only the second port,
so it left the episode to that. Both dropped their candidates.

- The ring now reads on if that sample shows one site and its watch has several.
- It leaves an episode to a connected site for 30 s, and then decides it. It waits longer only while that site's server has not sent the whole history.
- No tier drops a candidate that has a witness. [Deferred candidates](../../design/deferred-candidates.md) has the design.
