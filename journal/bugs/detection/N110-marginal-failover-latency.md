# N110: some simulated latencies of the uplink are near their tests' limits
- Class: P
- State: partly fixed
- Found by: the simulator
- Test: `crates/hmesh-sim/tests/simulation/failover.rs`: `alerts_stay_timely_when_the_gateway_fails`, `alerts_stay_timely_when_the_uplinks_mirror_fails`; `crates/hmesh-sim/tests/simulation/overload.rs`: `a_storm_of_ten_times_the_link_leaves_other_rules_timely`
- Cost: a second datagram for each request for copies over a satellite, and the parity of urgent datagrams
- Remaining: the storm test's slowest alert takes 4.3 to 4.9 s, against a limit of 5 s. A packet of ordinary evidence that is lost twice gave 5.0 s in one of 36 seeds of the mirror's test

The failover tests require a p99 of 3,000 and 3,300 ms over nine seeds. A failover itself takes 2.2 to 2.7 s, and one lost packet added about a second. So on 0.3.2, one of four groups of
nine seeds exceeded each limit, and unrelated changes failed the tests. [The messages of a failover now survive one loss](../../design/uplink-failover.md#lost-packets-after-a-failover).

