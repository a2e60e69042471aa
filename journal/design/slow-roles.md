# A role goes to a node that can do it

## Problem

Roles went by hash among the nodes that answer probes. A node that is stopped for 0.3 s at a time answers them, and a site with a full link does too. Both kept their roles, and delayed alerts that did not involve them by
26 to 53 s ([N22](../bugs/network/N22-slow-role-holders.md), [N14](../bugs/network/N14-congested-mirror.md)).

## A slow node

| option | result |
| --- | --- |
| shorter failure timeouts | not built: false failures under overload are what [the slack](overload.md) exists to prevent |
| each node ranks its peers by the round trips that it sees | not built: views would differ for as long as the measurements do, and the tree needs equal views. One probe a second also reaches a given member once in 250 s |
| the neighbours report a slow holder | not built: any member could then take any role |
| **the holder demotes itself** | one writer for each state, so all views agree |

A node's *lag* is a leaky bucket of the time by which its event loop ran late, or by which two successive probes to different members were answered late. Before it demotes itself, a holder pings three random members, whose
answers carry their lag. It needs most of them to be eight times lower, so an overloaded host or network moves nothing. The demotion lasts 30 s beyond the slowness, and twice as long after each relapse.
At most a third of a site, or 16 nodes, are demoted, in case the role's own load is what makes its holder slow. A demoted server is dropped from the site's list, and marks itself in it, so gateways and feeds leave it at once.

What went wrong on the way:

- **The stall detector was no use.** It compares with a deadline of 250 ms plus 150 ms, so it misses most stops of 0.3 s. The lag compares with the timeout that the node really asked for.
- **An announcement took two round trips through the slow node,** because only an answer may change a member's status. In one trace the successor learned of the demotion 3.3 s after it. A ping that says "slow" now counts, unless it is a replay.
- **The demoted gateway went on uploading for 19 s,** and did not notice its successor. Its handover now ends after three round trips.
- **Slow syncs were expected to matter, and did not.** With syncs of up to 3 s on a gateway, a mirror or the tree roots, the simulated p99 of others' alerts stayed at 0.45 s: relays do not wait for their disk. So the lag ignores the disk.
- **The simulator's stuttering node handled one input a millisecond,** which made it overloaded as well. It now drains its queue between stops.

## A congested site

The delay is in the streams' queues, and heartbeats, which are datagrams, pass it. Acknowledgements would show it, but may be deferred by 1.5 s. So the first three delegates send echoes on the live streams to up to seven other sites.
A site that is slow toward most of them, and at least two, has the slow link. A console stands in for the second if there is only one other site. The limit is 0.6 s plus both ends' slack.
The site then takes no mirrors and no partitions, but at most half of the sites are excused ([N240](../bugs/network/N240-congested-sites-leave-all-duties-to-one.md)). It still serves its own evidence. Only a site's own word counts ashore; a vessel hears of all of them from its mirrors.

The first version needed one finished slow echo. After a sudden congestion that echo sat behind a full window, and the simulated p99 fell only from 27.9 to 19.5 s. An open echo now counts while its link delivers other messages.

Without its duties a thin link looks healthy, so only time can end the state: 10 minutes, doubled at each relapse up to 21 hours. Measuring the link's capacity would avoid the relapses, and was not tried.

## Results

Real processes, one run each, on a shared host that was saturated by other work. "Before" is this release without the change.

| | before | after |
| --- | --- | --- |
| `hmesh bench slow --match-percent 10 --attack-rate 10 --duration-s 120`, a vessel of 12 and three ports of 6: p99; maximum | 30.2; 34.4 s | 1.3; 3.0 s |
| a plant at 384 kbit/s beside two busy ports, alerts between a port and a vessel: p99; maximum | 9.9; 13.4 s | 1.6; 3.9 s |

In the simulator, over the 20 s of a fault and without the episodes that have an event on the slow node:

| fault | p99 | p99 from the fifth second on |
| --- | --- | --- |
| the gateway is stopped for 0.8 s at a time | 0.8 s | 0.5 s |
| so is the uplink's mirror | 1.2 s | 0.5 s |
| up to four tree roots handle 1 kB/s | 4.6 s | 1.5 s |
| a site's link drops to 128 kbit/s | 2.2 s | 1.3 s |

The floor is the detection, about 1.5 s, plus one failover. A processor that is too slow for its load is the worst case, since its own probes wait in its queue.

## The standby probes the gateway

With leaves, `tree_roots_with_slow_processors_lose_their_roles` failed: a p99 of 5,898 ms. In its seed 0, the vessel's gateway had 4 s of queued
inputs 4.6 s into the fault. It served its timers between two messages, so it sent heartbeats and recorded almost no lag, and the answers of its
witnesses would have waited in the same queue. The others probe one random member a second, and replaced it only after 6.4 s.

At first the second node in role order of every site also probed the first, once a second. The simulated p99 in ms, for each group of nine seeds from seed 0:

| Fault | Before | With the probe | With a probe of 3 pings, not 7 |
|---|---|---|---|
| Slow tree roots | 6,437, 4,987, 3,005 | 3,493, 3,793, 1,492 | |
| The mirror fails | 3,315, 2,944, 3,127, 2,895, 3,131, 3,332, 3,128, 3,564 | 3,033, 2,924, 2,741, 3,195, 2,800, 2,919, 3,016, 3,298 | |
| The gateway fails | 3,029, 2,903, 2,679, 2,960, 2,549, 3,607, 2,916, 3,878 | 2,977, 3,663, 3,038, 3,130, 2,709, 3,222, 2,777, 2,896 | 2,977, 3,388, 2,737, 2,973, 2,687, 2,898, 2,966, 2,761 |

The test's own p99 fell to 2,102 ms, and from 2,991 to 492 ms after the reaction. A second prober gained nothing (2,612 ms). The probe does not
speed up the replacement of a killed gateway (N110). Three pings would, a little, but a busy gateway that is 360 ms late would then lose its role.
Reporting each input's time in the queue was not built: the driver reads sockets, and has no arrival times.

Any added probe changes the simulator's later random draws, and several tests are at their limits (N65, N110). So these variants differ mostly by chance:

| Sites that probe | Failed test |
|---|---|
| all, with 7, 5 or 3 pings | `random_faults_break_no_promise`: a satellite p99 of 6,783, 6,062 and 6,073 ms |
| vessels | `a_storm_of_ten_times_the_link_leaves_other_rules_timely`: 5,098 ms on a vessel of four nodes, against 2,316 without the probe |

Release 0.3.2 limited the probe to vessels of over five nodes, only because that variant passed. On the vessel of twelve, the groups of nine seeds gave 2,039, 4,123 and 4,709 ms with
slow roots, 2,711 to 4,437 ms when the mirror fails, and 2,403 to 3,631 ms when the gateway fails. Only the first is a gain.

Every vessel now has the probe. Both tests pass with it, but the storm's slowest alert still takes 4.3 to 4.9 s ([N110](../bugs/detection/N110-marginal-failover-latency.md)).

## Causes that move with the role

In the dense fleet without a fault, 166 nodes declared themselves slow and 5 sites congested ([V18](../bugs/detection/V18-roles-move-under-their-own-load.md)). A holder is late because of its own work, and the leaves that it asks have none.

| option | result |
| --- | --- |
| compare with the other holders | not built: a gateway has no equal, and four slow roots of five must all lose their roles |
| time an idle thread | not built: it shows stops, but the scheduler wakes it promptly on a host whose other programs starve the busy thread |
| excuse all time in which the thread was runnable | not built, for the same host |
| move once, and move back if the successor is slow too | not built: the two moves are the cost to avoid |
| **project the work onto the witness's host** | the thread's running and waiting time during each delay come from the scheduler. Each answer to a probe carries the factor by which its host prolongs work. A witness counts only if the same work would fill under half of the delay there |

So a stopped process is demoted on any host, a starved one only if its peers' hosts are idle, and a busy one never. A processor that is merely slower than its peers' now counts as busy.

A site asks each peer whose echoes are late for its `LinkState`. What went wrong on the way, in the simulator:

- **"No late echo at present" was no witness.** On four links of 128 kbit/s the queues come and go, and all three seeds still had 4 declarations. A witness now needs 5 s in which its echoes waited under 200 ms.
- **A witness whose links had failed measured nothing,** and so was prompt. A failed or new link now has no spare capacity.
- **Two busy holders made a third look slow,** because its round trips to both were late. A busy node now reports a lag, and its answers are not timed.
- **The question waited in the thin link's streams,** and the declaration came seconds late or not at all. It and its answer are now datagrams.
- **Equal links with uneven duties still move.** At 128 kbit/s, in two of three seeds the sites with the most mirrors were full while another pair had room, and declared congestion. Only the links' capacities would tell that from thin links, and nothing measures them. At most half of the sites are excused.

## A congested site whose links fail

`a_congested_shore_site_delays_no_alert_that_does_not_involve_it` passes on its own three seeds, but two of five other triples miss its goal of 2 s, with a p99 of 2.3 and 2.4 s.
So a change of timing can make it fail. With six of 0.3.5's changes to the ring and the proofs disabled, two of the five fail too. 0.3.4 itself was not run on them.

In the two seeds that were traced, the congested site's links fail at 25 s, and alerts with a vessel's evidence take up to 2.9 s until 28 s. From reading, a report of congestion ends with its link,
so the site counts as a host of mirrors again from its next connection until its next report. Keeping the report across a reconnection was not built.
