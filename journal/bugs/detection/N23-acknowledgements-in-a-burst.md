# N23: acknowledgements exceed 250 ms with 1,000 nodes, faults and a burst
- Class: P
- State: open
- Found by: a benchmark of 0.2.3 against 0.1, run by a model
- Test: none. It needs 1,000 nodes on an otherwise idle machine, which CI does not have
- Cost: none
- Remaining: during faults and a burst of matching events, the p99 of acknowledgements can exceed P4's 250 ms
- Workaround: give the node spare CPU and disk bandwidth

The load had a scanner, churn, replays, a cut of 350 nodes, and 10 s in which 10% of the lines ashore matched. Each release ran three times, alternately, on one host of 32 cores. No run missed, invented or repeated an alert.

| release | acknowledgement p99, ms | median node, % of a core |
| --- | --- | --- |
| 0.1 | 19 to 27 | 0.9 to 1.0 |
| 0.2.3 | 135 to 542, and over 250 in two runs | 1.4 to 1.5 |

Release 0.2.3's processes also waited longer for a core.

## With the new index

`hmesh bench all --topology 1000 --duration-s 36 --burst-percent 10 --attack-rate 10 --seed 5` is harsher: its burst falls inside a cut of 18 s. Both builds
lacked link-time optimization, and ran alternately on one virtual machine of 32 cores. No run missed, invented or repeated an alert.

| | 0.2.3 | afd0866 |
| --- | --- | --- |
| acknowledgement p99, s | 2.1, 2.0, 1.3 | 3.8, 2.2, 1.4 |
| slowest alert across shore sites, s (40 to 45 samples) | 1.2, 2.2, 1.4 | 2.9, 2.4, 1.8 |
| CPU time of the run, s | 1,516, 1,502, 1,524 | 1,406, 1,437, 1,452 |
| CPU time that the hypervisor withheld, s | 144, 69, 6 | 148, 149, 19 |

The newer build was slower in each pair, but also lost more time to the hypervisor. The host was 82 to 93% busy from the cut on, with hundreds of threads
waiting for a core, so these figures measure the host.

## What has changed since 0.1

One site of 30 nodes took 8,000 matching events a second, under each release side by side, twice.

| % of a core | 0.1 | 0.2.3 | afd0866 |
| --- | --- | --- | --- |
| median node | 2.8, 2.0 | 3.0, 1.8 | 3.2, 2.2 |
| busiest node | 6.6, 4.8 | 11.3, 6.9 | 12.1, 7.0 |

An ordinary node costs the same: signatures became cheaper, and deriving and indexing dearer. The busiest nodes cost 1.5 to 1.8 times as much, partly for encoding
observations once for each child. That may explain the alerts' delay, but was not shown to explain the acknowledgements'.

The reference rules give one fact for each event, so one posting for each entity saves nothing here. The remedy is that ordinary nodes stop receiving their site's evidence.
