# V105: a gateway that loses its route ashore delays alerts by 8 s, and five such holders by 22 s
- Class: P
- State: partly fixed
- Found by: an independent test
- Test: `the_successors_of_a_gateway_without_a_route_test_theirs_together`; expected to fail: `alerts_are_timely_after_the_holders_of_a_vessel_have_lost_their_route`
- Cost: two small route tests by each node of a vessel after a demotion
- Remaining: alerts exceed 5 s after a gateway has lost its route: 18.6 s in one simulated seed with five such holders and a link of 700 ms

A contact proves a gateway's route for 3 s. Its demotion then takes one answer timeout of 900 ms, and three more between two reports of a member. A node without a role
tests its route every 300 s, so each successor began that wait anew.

All nodes of a vessel now test their routes when one is demoted, so the successors that share the fault are demoted together.

**Open:** in one run on a busy machine, the slowest alert took 6.8 s with the gateway alone and 14.8 s with five holders, against a deadline of 5 s. The waits keep packet loss from moving the gateway.
A fix would have the standby upload as soon as the uplink is silent, without awaiting the demotion. That was not tried.
