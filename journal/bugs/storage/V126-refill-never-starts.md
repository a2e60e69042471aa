# V126: an emptied vessel gets no refill if a packet of its subscription is lost
- Class: L
- State: fixed
- Found by: the simulator, during the work on 0.3.4
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_arrives_although_a_late_subscribe_restarts_the_mirror_s_subscription`
- Cost: when a mirror answers a subscription again during a refill, the entries in flight cross twice. The fix is in the gateway, so it needs the vessel's upgrade

A test of a wiped vessel failed twice on one build, with no refill and a score of 0, and then passed with 120 timings. With other seeds, its scenario failed in 8 of about 800 runs: the satellite link's rate of loss.

A gateway repeats its `Subscribe` in a datagram. If the stream's copy is lost, the mirror answers the datagram, and the gateway requests its refill on another stream. The retransmitted `Subscribe` then arrives
150 ms after that request. The mirror replaced its outbound state, with the request and its queue. The gateway asks once for each subscription, so it waited for as long as the uplink lasted.

A gateway now requests its refill again after every answer to its subscription. The scenario passes with 1,500 seeds. It was not shown on real processes, where it needs the loss of one particular packet.
