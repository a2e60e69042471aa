# N150: an owner whose clock is slow counts the copies of expired events as a second source
- Class: W
- State: partly fixed
- Found by: the simulator, default seed 198 of a build shortly before a784b4a7, which numbers its features differently, with and without leaves
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_owner_with_a_slow_clock_counts_no_copy_of_an_expired_event`, `an_owner_whose_peers_are_slow_too_counts_no_copy_of_an_expired_event`
- Cost: a satellite round trip for a witness by node whose events are not recent
- Remaining: the owner, most of its peers and the mirror are slow by the age of the expired events, to within 10 minutes
- Workaround: keep the clocks synchronized
- Expected failure: `a_shore_that_is_slow_by_the_age_of_expired_events_counts_no_copy_of_them`

The retention period was 60 s, and the vessel returned 300 s after the events. Two owners gave the episode up for its expiry gap. The third had a clock that was 25 minutes slow, so it saw no gap, and decided.
The test shows the cause: the chunk with the originals has expired on board, and later events have kept the chunk with the copies.

The gap now ends by the later of the owner's confirmed time and the time that the clocks of its peers' median and of peers in two sites have reached. Deletion still uses the confirmed time.

That failed if most of the owner's peers were slow too. A site now also answers a request for copies with the time up to which it has deleted expired evidence, as an origin does for its withheld events.
The decider presumes that the witness's nodes in that site had those events, whatever its own clock shows. A mirror passes the request on to its vessel unless the events are within 10 minutes of its clock,
so the false alert would now also need a mirror whose clock is slow by just the age of the events.

| rejected | reason |
| --- | --- |
| the median alone | one site with wrong clocks is the median in a fleet of two, and would stop all alerts by node |
| two sites alone | two nodes whose clocks are ahead would stop the alerts by node of all their common peers |
| a site sends the time of its deletions with every backlog | the receiver limits that time to its own clock, so that a peer cannot mask future evidence. A slow receiver would discard it |
