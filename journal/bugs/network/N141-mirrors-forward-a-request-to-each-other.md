# N141: two mirrors forward a request for copies to each other
- Class: P
- State: fixed
- Found by: the simulator, when leaves shifted its timeline
- Test: `crates/hmesh-sim/tests/simulation/failover.rs`: `alerts_stay_timely_when_all_mirrors_fail`
- Cost: none

A request travels against the flow of its site's status. After all mirrors of a vessel had failed, each of two new ones had the latest status from the other, although one of them had the uplink. The request
went back and forth until it timed out, and alerts with two sources only by node took up to 9.9 s. A mirror whose status is relayed now uses a direct link to the vessel if it has heard one within 2 s.
The test's p99 fell from 6.1 to 4.2 s.
