# V104: a vessel's episodes wait for the heal if the sites of its mirrors do not reach each other
- Class: P
- State: fixed
- Found by: an independent test
- Test: `a_vessel_s_episodes_alert_while_the_sites_of_its_mirrors_do_not_reach_each_other`
- Cost: during such a cut, further nodes copy the vessel's logs

Each mirror replaced the two that it did not reach, and waited for their lower-ranked successors to dial it. Those reached all three, and so were no mirrors in their own views.
Only the mirror with the uplink got the vessel's logs, while owners and consoles still used all three.

A mirror now dials a lower-ranked one that does not subscribe, and that one relays. See [the design](../../design/substitute-servers.md#mirrors).
