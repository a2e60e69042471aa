# N150: an owner whose clock is slow counts the copies of expired events as a second source
- Class: W
- State: partly fixed
- Found by: the simulator, default seed 198 of a build shortly before a784b4a7, which numbers its features differently, with and without leaves
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_owner_with_a_slow_clock_counts_no_copy_of_an_expired_event`
- Cost: none in messages or storage
- Remaining: the false alert is still possible if most of the owner's peers are slow too, or fewer than two sites among its peers have the right time

The retention period was 60 s, and the vessel returned 300 s after the events. Two owners gave the episode up for its expiry gap. The third had a clock that was 25 minutes slow, so it saw no gap, and decided.
The test shows the cause: the chunk with the originals has expired on board, and later events have kept the chunk with the copies.

The gap now ends by the later of the owner's confirmed time and the time that the clocks of its peers' median and of peers in two sites have reached. Deletion still uses the confirmed time.

| rejected | reason |
| --- | --- |
| the median alone | one site with wrong clocks is the median in a fleet of two, and would stop all alerts by node |
| two sites alone | two nodes whose clocks are ahead would stop the alerts by node of all their common peers |
| a site sends the time of its deletions with every backlog | the receiver limits that time to its own clock, so that a peer cannot mask future evidence. A slow receiver would discard it |
