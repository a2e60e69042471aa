# V18: busy nodes and sites give up their roles, and their successors load everything again
- Class: H
- State: partly fixed
- Found by: an independent test of 0.3.3
- Test: `holders_that_their_own_work_delays_keep_their_roles`, `sites_whose_links_are_all_congested_keep_their_duties`
- Cost: one read of the scheduler's statistics every 50 ms while a node has input; one more round trip before a site declares congestion
- Remaining: with equal links and uneven duties, the busiest sites still declare congestion. Beside a congested site, other alerts have a p99 of 2.4 s in one of three groups of seeds, and up to 4.1 s if small messages share packets.
  The scenario of the first test misses the deadline of a site's alerts in seeds 3 to 5, which is not traced. No expected-failure test

A holder compared its lag with that of idle leaves, and a site took any late echo for a thin link. So the role's own load moved the role. In the dense fleet that tripled the watches without any fault.

A node now measures how it spent each delay, and a site asks whether its peers have spare capacity. [The design](../../design/slow-roles.md#causes-that-move-with-the-role) has the options.

In an independent run of 14 nodes on three saturated cores, 0.3.3 had 6 demotions and this release 2, with 11.5 and 11.1 watches for each episode. The p99 was 4.3 and 8.2 s, but only 0.3.3's build was optimized. The dense fleet has not been run again.
