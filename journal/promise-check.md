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

## Second check

Three faults came from reading the code and one from the simulator. Each has a test in `crates/hmesh-proto`.

| promise | fault | fix |
| --- | --- | --- |
| P1 | A healed node took copies for a second source if the originals lay later in their log, or in a log outside the witness. On 8 real nodes, 60 of 60 such decoys raised an alert. Neither checker saw it: both excuse a decider that was just cut off. | A witness without an event of the last 5 s waits for the site's backlog, for about 15 s at most, and backlogs are announced over the tree. Now 0 of 60. |
| P6 | A gateway died after uploading more of a chunk than its vessel had. Its successor omitted the chunk, the mirror never got a head, and the episode was still missing after 10 virtual minutes. | The mirror asks again for omitted entries that stay unsigned. |
| P6 | A transfer between mirrors that began and failed between two reconciliations could leave the gateway omitting its entries. Not seen in a run. | A mirror relies only on transfers that a reconciliation has recorded. |
| P3 | Seed 731468 (journal/simulation.md). | |

The first fix did not cover an original in an earlier epoch's log ([partial views](partial-views.md#an-original-in-an-earlier-epoch)).

Three 150 s runs of 22 nodes under kills, pauses, cuts and wipes, one before the fixes and two after, had 1,942
episodes and 1,717 decoys, with no missed, false or duplicate alert.

Then 200 nodes, 600 s, seed 80622417, product at `f9ec2eb`, 164 faults, on 10 cores of a shared host. 14 of 15 checks pass.

| check | result |
| --- | --- |
| 2,390 required episodes; 77,514 scores | 0 missed, 0 false, 0 duplicate; none wrong |
| detection p99: all, after a fault, in the minute after the heal | 2.4 s, 2.5 s, 3.5 s |
| decision p99: cut off, without the console | 0.5 s, 1.3 s |
| acknowledgement p99; scanner packet ratio | 9 ms; 1.23 |
| deadline after recovery | **73 of 949 alerts took 32 to 44 s: P6 fails** |

All 73 involve vessel-02. A mirror was isolated 12 s after the heal, three ring owners were killed at 24 s, and that
vessel's tree root at 36 s. The check allows 30 s, with no time for the backlog.

To see whether the new wait causes this, the builds before and after the fixes ran side by side for 400 s, once. The last late alert
came 25.6 s and 27.4 s after the heal, and the median recovered alert took 1.2 s and 1.6 s. Both met P6. That plan has other
faults, so the cause of the 44 s is not established.

That seed was run once more with traces of the gateway, to find the cause. The vessel's backlog filled its link for 24 s, so the
promise's deadline is about 54 s and the 44 s were within it. The last alert of the traced run took 28.7 s. The check keeps its 30 s.

The first run's seed passed all 15 checks at 4a796ec: p99 2.4 s, and 8.5 s for the last recovered alert.

## 1,000 nodes on one machine

600 s, seed 1799390536230. Neither run had a missed, false or duplicate alert among about 2,440 episodes, or a wrong score.

| | b46f0ce | with 41 sender threads instead of 4 |
| --- | --- | --- |
| detection p99; in the minute after the heal | 1.8 s; 1.3 s | 2.6 s; 13 s |
| last late alert | 28.7 s | **33 s: P6 fails for 4 alerts** |
| acknowledgement p99 | **2.1 s: P4 fails** | **2.0 s: P4 fails** |

The host is about half busy before the heal, and saturated for about 20 s after it. I guessed that the load generator's
few threads were starved. More threads changed nothing for acknowledgements, so that was reverted. The next steps are to time
an acknowledgement's stages inside a node during the heal, and to slow the backlog of nodes outside the core when their syncs
are delayed. 6,000 nodes on 75 machines, with a third of the nodes per core, keep a p99 of 15 ms.

## After the changes for one machine

At 299f806, with new seeds; [the shared disk](shared-disk.md) has the changes. No run had a missed, false or duplicate alert.

| run | result |
| --- | --- |
| 200 nodes, seed 1041084722 | all 15 checks pass |
| 1,000 nodes, seed 2376940809 | P4 passes, at 126 ms. One of 1,160 recovered alerts took 30.6 s; it had a vessel's backlog, for which the promise adds time. One ashore took 29.2 s |
| 6,000 nodes on 48 machines, scenario `all` | **17 late alerts took 30 to 63 s, none over a satellite: P6 is broken** |

All 17 have evidence in plant-01, which the cut had split. The run on 75 machines, at b46f0ce with another cut, took 25 s; whether
the denser machines, the cut or the code made the difference is not known.

A similar delay, 53 s, appears on 10 saturated cores with a site of 333 and four of 3 (`bench all --duration-s 380 --cut-s 300
--seed 3`). For 40 s after that heal, each 8 s had 86 to 474 suspicions, 44 to 198 grafts and up to 690,000 duplicate records.
Two things to try: no graft for positions that a tree neighbour has announced, and the core's backlog before that of other nodes.

A review of the same commit found two faults by reading. Backlog pieces waited for the 1 s batch, which could end a decider's wait
for originals (P1). A node that joined the core left its deferred chunks out of the WAL (P4). Both were fixed after these runs.

## After the changes for a split site

[The heal of a split site](split-site-heal.md) has the changes. No run had a missed, false or duplicate alert.

| commit | run | result |
| --- | --- | --- |
| 81fe6cb | 200 nodes, seed 2967829406 | all 15 checks pass |
| 81fe6cb | 1,000 nodes, seed 2931478082 | **P4 fails at 499 ms**; last late alert after 16 s |
| 0b5d55d | the same, without the [sync backoff](shared-disk.md#backoff) | all 15 pass: 46 ms and 13 s |
| 0b5d55d | 200 nodes, seed 2302009449 | all 15 pass; the slowest live alert took 17 s ([likely cause](uplink.md#slow-alerts-after-faults)) |

The check has gaps. It excuses a copy after any outage of its decider or origin, it inspects only the console's verdict for P1 and P3,
and it ignores the isolation of single nodes for P3.

## After copy lookups and demanded releases

At 378fbed. No run had a missed, false or duplicate alert.

| run | result |
| --- | --- |
| 200 nodes, seed 2558715268 | all 15 checks pass; the slowest live alert took 3.7 s |
| 1,000 nodes, seed 1741311150, beside two simulations of 30 GB each | **P4 fails at 984 ms, and P9 at 5.3 s**. 17 of the 18 slow alerts were decided within 1 s, and read in five bursts |
| the same seed, with one simulation, paused during the heal | **P4 fails at 528 ms**; P9 passes. No fault hit a mirror, which the check also counts as a failure |

In the last run, the disk's write throttle had a queue only in the 40 s after the heal, while the hypervisor withheld 4 to 6% of the CPU
time. Earlier commits gave 126, 499 and 46 ms. No alternating runs were made, so a regression is not excluded.

## Faults that follow a role

Two runs of one seed differ in their plans only by the roles read at the start, and only one of them hit a mirror. The other roles go by rank, and return to
their initial holders. An uplink may start at any shore node that answers, and moves to the best mirror after 60 s, so the plan can aim at
nodes that never hold the role again. A fault now moves to a current holder, under the plan's rules for recovery and wipes. The check
demands half of each role's planned faults, where one used to suffice.

In an idle fleet of 200 nodes on four cores, both uplinks had left their initial mirrors 80 s after the start. In a 480 s run of 24 nodes whose
uplinks were displaced before the plan, 5 of 6 faults hit a mirror, 3 of them after moving. The 1,000-node run has not been repeated.
