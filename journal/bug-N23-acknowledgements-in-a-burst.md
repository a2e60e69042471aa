# N23: acknowledgements exceed 250 ms with 1,000 nodes, faults and a burst
- Class: P
- State: open
- Found by: a benchmark of 0.2.3 against 0.1, run by a model
- Test: none. It needs 1,000 nodes on an otherwise idle machine, which CI does not have
- Cost: none
- Remaining: during faults and a burst of matching events, the p99 of acknowledgements can exceed P4's 250 ms

The load had a scanner, churn, replays, a cut of 350 nodes, and 10 s in which 10% of the lines ashore matched. Each release ran three times, alternately, on one host of 32 cores. No run missed, invented or repeated an alert.

| release | acknowledgement p99, ms | median node, % of a core |
| --- | --- | --- |
| 0.1 | 19 to 27 | 0.9 to 1.0 |
| 0.2.3 | 135 to 542, and over 250 in two runs | 1.4 to 1.5 |

Release 0.2.3's processes also waited longer for a core. The loss was not attributed to any change, and no fix was attempted.
