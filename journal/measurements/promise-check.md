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
| P3 | Seed 731468 (journal/design/simulation.md). | |

The first fix did not cover an original in an earlier epoch's log ([partial views](../design/partial-views.md#an-original-in-an-earlier-epoch)).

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

At 299f806, with new seeds; [the shared disk](../design/shared-disk.md) has the changes. No run had a missed, false or duplicate alert.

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

[The heal of a split site](../design/split-site-heal.md) has the changes. No run had a missed, false or duplicate alert.

| commit | run | result |
| --- | --- | --- |
| 81fe6cb | 200 nodes, seed 2967829406 | all 15 checks pass |
| 81fe6cb | 1,000 nodes, seed 2931478082 | **P4 fails at 499 ms**; last late alert after 16 s |
| 0b5d55d | the same, without the [sync backoff](../design/shared-disk.md#backoff) | all 15 pass: 46 ms and 13 s |
| 0b5d55d | 200 nodes, seed 2302009449 | all 15 pass; the slowest live alert took 17 s ([likely cause](../design/uplink.md#slow-alerts-after-faults)) |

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

## Release 0.2, with an independent checker

`hmesh bench promises` sends only HTTP, models five rules, and cannot cut power. So a separate driver and checker were written in
Python, outside the repository and from the promises alone. The checker reads the pack's correlations and evaluates them itself.
Which detection rules each kind of line matches is model-labelled. Dropping or repeating an alert, or lowering a score, in a
record made it fail.

| part | content |
| --- | --- |
| fleet | 1,000 nodes on 12 virtual machines of 8 cores: 6 vessels of 50, ports of 250 and 3 × 100 with three open nodes each, and 2 plants of 75 that only dial out |
| history | 400 back-dated events a node, over 20 days. That is far less than a full retention period |
| load | 333 raw lines a second and node for 630 s, 1% matching, with Zipf entities. A tenth of the hosts log to two collectors |
| inputs | HTTP. Half of the nodes also get rsyslog over RELP and TCP, syslog-ng, and a rotated file: 10% of 2.7 million matching lines. A proxy records RELP's acknowledgements |
| planted | 5,670 sequences of 8 kinds. A quarter are decoys: one step short with copies, on one node, one host at two collectors, or expired |
| 0 to 160 s | five analysts query in alternate periods of 20 s |
| 160 to 400 s | a scanner on every node |
| 255 to 500 s | 5% of the nodes a minute, and a role holder every 12 s, are killed, paused or wiped |
| 260 s, 320 s | a pack that renames a rule; one that lowers a threshold and adds a correlation |
| 280 to 390 s | three sides are cut off: a vessel, a vessel with a plant, and 30% of the large port. The console is killed for 15 s |
| 425 s | a shore node and a vessel node are revoked, and still get events |
| 457 s, 544 s | three machines lose power and their unsynced writes; 87 s later, all twelve. For lack of space, 15% of the nodes are on a device that keeps such writes |
| 600 s | the console loses its disk. Its alerts and 16,000 scores are read from 675 s |

### First run, at 85234bd

None of 29,795 verdicts was false. Two mistakes in the method spoiled the last 130 s: the large port's disks filled at about 500 s,
and after the power loss the observer read all alerts again before new ones. Of 28 episodes that the checker missed, 22 were planted and needed
lines that were sent to a full node as plain syslog or in a file. Five of the other six appeared when the disks had room; the last was not traced.

| finding | cause | change |
| --- | --- | --- |
| after the revocation, unrelated alerts took up to 27 s | every ring owner dropped its cache at once, and again for each holder's `Retain` record. Every node checked all stored verdicts again, in the queue of new late ones | owners reload one site at a time, unless history is voided or they have retracted a fact. Nodes check only verdicts that cite a revoked key, last. A console does not pace its reports. Together: 27 s to 3.1 s |
| a plant's alerts stalled for 20 s, without a fault | 300 s after a start, a dial through a firewall's open flow passed for an inbound port | only a vessel's or console's dial, or one to a seed, counts |
| a watchlist took 2.2 s | most nominated keys are bots with thousands of facts, and every owner evaluated its site's keys again | after 4,096 facts of a rule, 64 of each key |
| the console completed 15 sampled proofs a second | four jobs, each with one round trip for each site | 16 jobs, the highest level first |

The change to the watchlist gained little by itself: its median was 2.1 s in the second run. The slow queries came in bursts, with 0.5 to 1 s
between them, which fits the rounds of the incident follower: it has eight lookups for each site, and each had an equal share of a holder's slices.
Analysts' lookups now get seven slices in eight.

### Second and third run

Each is one run with a new seed, on machines whose speed varies. The third is the release's code, except for four lines in the outliner.

| | 0fb74f4 | 936911e |
| --- | --- | --- |
| required episodes; missed, duplicate | 16,258; 0, 0 | 16,174; 0, 0 |
| verdicts; too high a score, stale or revoked evidence, absent at the console | 28,203; 0 | 27,836; 0 |
| alerts for one host at two connected collectors | 0 | **1** |
| scores; entity counts; wrong | 16,443; 500; 0 | 15,963; 500; 0 |
| detection p99, of about 6,900; alerts over 5 s | 3.4 s; 46 | 2.0 s; 19 |
| p99 in a site, ashore, on a vessel, over a satellite | 2.8, **5.1, 7.4, 11.6 s** | 1.6, 2.3, **6.0**, 3.1 s |
| p99 without and with queries | 1.56, 1.59 s | 1.47, 1.48 s |
| the same across shore sites | 1.03, 0.86 s | 0.32, 0.45 s |
| p99 during the scanner; packet ratio | 1.5 s; 1.06 | 1.5 s; 1.02 |
| slowest alert on a cut-off side; without the console | 0.5 s; **10.5 s** | 0.6 s; 1.2 s |
| acknowledgement p99: HTTP, RELP | 205, **299 ms** | 180, 249 ms |
| late alerts over 30 s after the last return; the slowest | **45 of 3,486; 67 s** | **35 of 3,406; 58 s** |
| busiest address: median, maximum | 0.51, **1.15 s** | 0.26, 0.46 s |
| quiet address: median, maximum | 0.08, 0.16 s | 0.07, 0.11 s |
| watchlist of 100: median, maximum | **2.1, 3.4 s** | 0.93, **2.4 s** |
| refill of the console with about 12,500 alerts | 75 s | 50 s |

An episode of the changed rule counts once for each of its two thresholds. What remained in the third run:

- **One decoy alerted.** A host sent four lines in order to two collectors, and a ring owner in another site took them for two sources
  1.5 s after the last. P1 permits that, since all copies were under 5 s old, but such a stream should raise nothing. The owner must have had
  a later entry of one log before an earlier one. The cause was not established: a feed's live facts can overtake its backlog and scans.
  An owner keeps its witness through its wait, so the next thing to try is to evaluate a single site's witness by node again before the verdict.
- **26 cross-site alerts took 30 to 58 s after the whole fleet lost power.** Every owner loads at once, on hosts that are 90 to 99% busy.
  Acknowledgements had a p99 of 525 ms from then on, and 135 ms before.
- **Nine alerts, decided while the console was being wiped, waited 34 to 39 s** in the refill. At the end, 5,257 `low` alerts still had only a sampled proof.
- **Of the 19 slow alerts,** 12 (up to 8.6 s) followed the power loss of three machines within 4 s, which took all open nodes of two ports. Four (up
  to 9.5 s) followed the lower threshold.
- **The watchlist** evaluates up to 3,072 keys for each site, and a mirror answers for several.

The 10.5 s of the second run was decided at once. The sampled nodes served it late, 20 s after its rule was published.

A script on 24 nodes checked what these runs omit, and all passed: two disks replaced by old copies, split episodes of 15 and 18 days ago across
a rule change, voided history, a webhook output, a note after the loss of the console's disk, and an incident that reopens.

### The documented exceptions

Two described a loss or a wrong count under default settings.

- Zeek TSV rows needed their header "in the same connection". A shipper sends it once for each file, so after a reconnection or a restart
  every row was acknowledged and gave no evidence until the next rotation. Network inputs now share the headers, and save them. Another
  stream's header applies only if it is the only one whose column types fit.
- What a parser had learned about a host's PAM stack was lost with its connection, so three `sudo` failures could count as four. It is now
  shared too, but not saved: an account that became local would otherwise never count again.
