# N110: some simulated latencies of the uplink are near their tests' limits
- Class: P
- State: partly fixed
- Found by: the simulator
- Test: `crates/hmesh-sim/tests/simulation/failover.rs`: `alerts_stay_timely_when_the_gateway_fails`, `alerts_stay_timely_when_the_uplinks_mirror_fails`; `crates/hmesh-sim/tests/simulation/overload.rs`: `a_storm_of_ten_times_the_link_leaves_other_rules_timely`
- Cost: a second datagram for each request for copies over a satellite, and the parity of urgent datagrams
- Remaining: the storm test's slowest alert takes 3.2 s in its one seed, against a limit of 5 s. A packet of ordinary evidence that is lost twice gave 5.0 s in one of 36 seeds of the mirror's test

The failover tests require a p99 of 3,000 and 3,300 ms over nine seeds. A failover itself takes 2.2 to 2.7 s, and one lost packet added about a second. So on 0.3.2, one of four groups of
nine seeds exceeded each limit, and unrelated changes failed the tests. [The messages of a failover now survive one loss](../../design/uplink-failover.md#lost-packets-after-a-failover).

## A preview during a storm

`routine_evidence_of_a_storms_node_precedes_its_verdicts` failed with 5,526 ms. The storm starts a preview, which holds routine evidence while a quarter of the live window is in flight.
The backlog channel then used the rest of the link for the storm's verdicts, and the evidence of the storm's node fell about 3 s behind.
The hold is older than the failure: without the conditions of 7f7cb867 for waiting evidence, the same test took 4,495 ms.

Routine evidence is no longer held while the backlog has a storm's verdicts and no evidence (`has_only_storm_backlog`). That test's slowest alert now takes 1,690 ms,
and that of `a_storm_of_ten_times_the_link_leaves_other_rules_timely` 3,218 ms, after 4.3 to 4.9 s on earlier commits. Each is one simulated seed.

During the work on 0.3.4, three more tests failed on one build and passed after unrelated changes. None is traced: `a_congested_shore_site_delays_…` (a p99 of 2,117 ms, then 487 ms), `a_vessel_whose_holders_have_died_…` (5,658 ms),
and `a_vessel_leaves_a_port_that_has_lost_the_rest_of_the_shore` (24 late alerts). The last depends on the phase of the ticks, and may hide a bug.
