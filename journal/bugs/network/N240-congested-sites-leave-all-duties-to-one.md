# N240: congested shore sites leave all duties to the last one that is not
- Class: P
- State: fixed
- Found by: `hmesh bench steady` on 976 sites and one saturated machine
- Test: `crates/hmesh-proto/src/fleet/congestion.rs`: `congestion_removes_at_most_half_of_the_hosting_sites`
- Cost: if over half of the shore sites have thin links, some of those keep their duties

In one of three runs, 7 of 274 alerts were not listed in time, and the p99 was 44 s. One node took 98% of a core and 893 MB while the machine was 42% idle.
Another run did not end in 170 s.

A start on a saturated host delays every echo, so sites declare their links congested, and stay so for 10 minutes. Any number of them was excused as long as one remained.
That one then had every ring partition and every vessel's mirror. The cause is inferred from the code and from the log of a similar run, since these runs kept no logs.

At most half of the live shore sites are now excused: those with the lowest ids, so that all nodes agree.
