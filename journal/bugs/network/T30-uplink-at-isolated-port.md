# T30: a vessel keeps its uplink at a port that has lost the shore
- Class: L
- State: fixed
- Found by: the ring tester, a model
- Test: `crates/hmesh-proto/src/tests/split_sites.rs`: `a_vessel_leaves_a_port_that_has_lost_the_rest_of_the_shore`
- Rerun: `isolated_mirror` failed before, and passes now
- Cost: one more change of uplink when a mirror's site loses or regains the shore majority

0 of 20 alerts of a vessel arrived, although it reached two ports that the console reached too. A gateway kept any mirror that answered.

Each server list now has its sender's reach: a minority of its site, its site, a console, or most shore sites. The gateway uses only the mirrors with the
best reach, and leaves a worse one without waiting for the uplink's minimum lifetime. [T166](T166-uplink-leaves-the-console.md) corrects the order.
