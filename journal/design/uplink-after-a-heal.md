# The uplink after a heal

## Problem

`hmesh bench all --workload production --topology 200 --match-percent 10 --vessel-match-percent 3 --duration-s 50 --attack-rate 10 --seed 23` broke P2, with a p99 of
4.9 to 10.4 s, all in alerts that cross a satellite link. The cut takes one port and a part of a vessel. So for 25 s that vessel has two gateways, which upload to the two sides of the shore.

## Method

The host was shared and saturated, and 200 nodes measured only that. The traces are from 60 nodes with the same 500 observations a second on each vessel: two vessels of 20 and two ports of 10, with
`--rate 25 --match-percent 10 --vessel-match-percent 100 --churn-percent 15`. A temporary log had every message and piece on a satellite link, the congestion controller's rounds, and the deciders' states.

## Where the slow alerts waited

In the run of 60 nodes, every alert over 2.1 s was completed within 11 s of the heal, on the side that had never been cut off. The cross-site ones waited for the vessel's summaries, facts or proofs. The vessel needs 25 of the link's 64 kB/s,
and at the heal one vessel's gateways handed the transport 460 kB within 4 s. The shore had most of that already.

| cause | in the trace | fix |
| --- | --- | --- |
| The gateway followed the first mirror that reported the heal, or the console's return. | Another mirror of the same site was 0.3 s ahead. Each change cost about 60 kB, and a connection that starts at 8 kB/s beside the old one. | The majority of a site is one side. A mirror whose reach has not fallen is kept for 4 s. |
| Both gateways uploaded the other side's backlog. | The tree delivered it 1.1 s before the mirror's `Omit`. 190 kB were in the transport by then. | Old entries of members that were silent, and all old entries on a demoted gateway, wait 3 s. The mirror reports while its own backlog arrives. |
| A mirror answered the subscription again when a transfer began. | The upload restarted, with the last 10 s on the live channel. | It sends an `Omit`. |
| An upload that had ended kept its queue. | 125 kB still competed with its successor. | Over 48 kB close the link. |
| An urgent fact pulled its key's earlier chunks, which the shore had. | 36 kB in one second, each sent twice. | Deferred chunks stay deferred. |
| A preview omitted the backlog that the transport had accepted. | 107 kB waited there for 10 s behind live data, in a run of 200 nodes whose slowest alerts took 17 s. | Unacknowledged backlog counts as waiting, and can be requested. |
| A preview never ended under load. It suspends urgent uploads while a quarter of the window is in flight, and counted that as waiting evidence. | It lasted from the second second of the load to its end. | Both need a backlog, or a flush that left something behind. |

The congestion controller took the other gateway's queue for a slower link, halved its rate, and needed 5 s to recover. Requests for copies and failovers had no part in these alerts.

## Results

Real processes, 60 nodes, seed 23, one run each on the loaded host. "After" lacks the deferral on a demoted gateway and that of an urgent fact's chunks, which its own trace suggested.

| ms | p50 | p90 | p99 | maximum | alerts over 2 s, of 110 |
| --- | --- | --- | --- | --- | --- |
| before | 218 | 1,582 | 9,380 | 12,824 | 9 |
| after | 149 | 725 | 4,659 | 4,846 | 4 |

A third run of the same code, while threads waited five times as long for a core, had a p99 of 24 s: role holders demoted themselves as slow, one after another.

The simulator's `the_heal_of_a_split_vessel_delays_no_alert_of_its_connected_side` has the same cut. None of its seeds was traced. The slowest of 40 alerts, in ms:

| seed | 0 | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4,752 | 6,679 | 3,714 | 3,245 | 3,770 | 5,608 |
| as "after" above | 1,959 | 1,597 | 1,562 | 3,576 | 1,721 | 1,552 |
| with the other two fixes, and [parity and repeats](uplink-failover.md#lost-packets-after-a-failover) | 2,720 | 1,964 | 1,562 | 1,627 | 1,918 | 2,063 |

The fixes were timed only in these groups, so the bytes above are the only measure of each. The deferral costs the late alerts of a split vessel up to 3 s if its other side had no uplink.

## What failed

Three changes of the congestion controller were compared in `compare_controllers`, with two new cases, and none was kept. Simulated, five seeds, 512 kbit/s:

| change | gain | cost |
| --- | --- | --- |
| resume start-up once, after the bandwidth has fallen by a quarter | goodput of 87% instead of 80%, if another sender takes the link for 2 s in 20 | with half of the link taken at times, the slowest live message takes 2.2 to 4.0 s instead of 1.6 to 3.0 |
| ignore a queue of under 0.2 s while the rate still grows | none | at 64 kbit/s in the same case, a p99 of 3.5 to 6.7 s instead of 2.6 to 4.9 |
| end a probe only at a queue of 0.12 s | goodput of 88% instead of 84%, if the delay varies by 60 ms each way | 60 ms more in the median, and 120 ms more on a link of 60 ms |

I first suspected the controller, because a trace on the saturated host showed it at half of the link's rate for 18 s. It was reacting to the other gateway, and to the host.

## Left

- Urgent entries cross three times on a link with room, and take over half of this load's bytes.
- A vessel's late verdicts after a heal take about 140 kB of the backlog channel.

## On an idle machine

With all of these changes (2ad35b1f), the run of 200 nodes had a p99 of 4,487, 4,498 and 4,115 ms, against 6,030, 6,273 and 7,333 ms for 0.2.3 in alternation. Its slowest alerts took 8.1, 8.1 and 8.6 s.
The last run of the new build waited much longer for the hypervisor's CPUs than the others. No run had a missed, false or duplicate alert among 993.
