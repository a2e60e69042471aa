# V18: busy nodes and sites give up their roles, and their successors load everything again
- Class: H
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `holders_that_their_own_work_delays_keep_their_roles`, `sites_whose_links_are_all_congested_keep_their_duties`
- Cost: one read of the scheduler's statistics every 50 ms while a node has input; one more round trip before a site declares congestion

A holder compared its lag with that of idle leaves, and a site took any late echo for a thin link. So the role's own load moved the role. In the dense fleet that tripled the watches without any fault.

A node now measures how it spent each delay, and a site asks whether its peers have spare capacity. [The design](../../design/slow-roles.md#causes-that-move-with-the-role) has the options.
