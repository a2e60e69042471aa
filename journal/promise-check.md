# An independent check of the promises

**Problem.** `hmesh bench all` failed only on a wrong alert or the overall p99. It reported, but did not
enforce, the acknowledgement latency, the latency after faults, the deadline after a heal and the scanner's
packet ratio. It never read a node's scores or alerts, and its random faults rarely hit the 8 of 200 nodes
with a role.

**Choice.** `hmesh bench promises` reuses that load and oracle, and adds 15 checks (docs/guarantees.md). Roles
are read once before the load, so the plan stays a function of its inputs, and wipes can be planned to respect
P4's 5 s of contact. Each fault confirms the role just before it begins. A check without a sample fails. Unit
tests corrupt a perfect record once for each check.

## First run

200 nodes, 600 s, seed 1799380161410, product at `be69078`, 152 faults (46 at confirmed role holders). The
32-core host was shared, with a load average of about 80.

| check | result |
| --- | --- |
| 2,398 required episodes | 0 missed, 0 false, 0 duplicate |
| 81,175 scores; 2,465 alerts served by nodes | none wrong; all at the refilled console |
| acknowledgement p99; scanner packet ratio | 169 ms; 1.69, the heal's traffic included |
| p99 after a fault: site, shore | 0.9 s, 1.9 s |
| p99 after a fault: vessel, satellite | **12.6 s, 15.1 s: P2 fails**, and with it P9's latency |
| deadline after recovery | **4 of 1,059 alerts took 32 to 37 s: P6 fails** |

Most slow alerts were completed in the 25 s after the heal, while a gateway, a mirror and three ring owners also
failed. Others followed the kill of a mirror 3 s after an isolated gateway returned.

68 alerts were permitted but not required. Those inspected had two sources in one vessel and were decided ashore
minutes late, which suggests a new ring owner that loads a decoy's copy before its original. 43% of all alerts
had more than one verdict.

**A mistake in the check.** It took decision times from the console's `detected_at`, and so reported 310 s for
the cut-off side and 71 s without the console. A refilled console lists whichever verdict reaches it first. The
check now uses the earliest verdict that any node served, with the same limits. This run has no valid figure
for those two checks.

## Black-box tests

Throwaway scripts drove clusters of 3 to 29 nodes, with 0 to 4 shore sites, through `hmesh cluster` and HTTP.
They covered identity, canonical entities, time limits, window boundaries, all six types, aliases, nesting,
floods, masking, lost and restored disks, whole-site kills and a 64 kbit/s link with 5% loss. No alert was wrong
or lost. The scanner's packet ratio was 1.03 and 1.06 on sites of 2 to 4 nodes.

| fault, then evidence on a vessel and ashore | last alert |
| --- | --- |
| one gateway, one mirror or all tree roots paused or cut off | 2.4 to 3.2 s |
| all mirrors of the vessel paused or cut off | 5.6 to 9.8 s |
| a side of the console, two vessel nodes and one port node, none with a role | 10.6 s |
| a side of the console, the vessel and one of two ports | 0.8 and 6.1 s |
| 200 episodes at once | 0.7 s |
| the same, straight after 200 alerts inside the vessel | 9.2 to 12.6 s |

When all mirrors failed together, the gateway waited out each dead warm link before it searched. It now keeps a link
to an ordinary shore node, and prefers any link that it has heard since the failure. The same scripts then gave 2.7 to
3.3 s for all mirrors, at most 3.4 s for the sides without role holders, and 4.2 s as the worst of all 24 checks.
