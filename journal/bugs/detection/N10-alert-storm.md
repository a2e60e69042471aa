# N10: an alert storm takes up to 1.4 GB, and slows the decider
- Class: H
- State: partly fixed
- Found by: a tester of overload, a model
- Test: `crates/hmesh-proto/src/tests/storms.rs`: `a_storm_s_unacknowledged_verdicts_leave_room_for_another_rule`, `the_standbys_of_a_storm_search_for_few_witnesses`, `a_storm_is_decided_although_the_first_decider_of_its_episodes_has_just_died`; `crates/hmesh-proto/src/detect/decider/candidate.rs`: `started_candidates_go_first_and_limit_only_the_starts_of_their_rule`; `tests/system/storm.rs`: `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule`
- Cost: in a storm, each rank waits up to 5 s, so a dead first decider delays that rule's alerts
- Remaining: in [a storm of 100,000 episodes](../../design/entity-records.md#storms) on a saturated host, 42 of another rule's 335 alerts took over 5 s, for an unknown reason. A waiting candidate takes a few hundred bytes, and the minute's checkpoint lists them all. The console still checks every verdict of a known episode, and writes incidents one at a time. Standby ring owners now [wait during a storm](../../design/summary-limits.md#storms-across-sites); 100,000 episodes have not been run since

Every node searched for every candidate's witness and then held it while it waited for its turn, behind all the candidates that had yet to start.

A node now holds at most 256 witnesses of one rule, and advances those first. With more candidates than that, the lower ranks wait before they search, for a time that grows with the queue.
The checks for changed feeds and views visit only the started and the masked candidates.

The check sends 120,000 episodes at 2,000 a second to a port of two nodes, and one attack of another rule each second. A client follows the console's list. Each row is one run on a host with a load of 35 to 85 on 32 cores,
so the times are rough. The new builds have assertions and no LTO.

| build | a node's peak resident set, MB | last alert, s | the other rule's alerts at the client: median, maximum, s |
| --- | --- | --- | --- |
| 0.2.3 | 477 | 110 | 0.1, 4.6 |
| the limit of 256 | 370 | 121 | 25, 51 |
| and the alert store pauses the mesh at 2,048 pending verdicts, not 50,000 | 132 | 80 | 11, 28 |
| and at 768 (undone) | 157 | 91 | 7.5, 17 |
| 2,048, and a reader does not join a writer that is behind | 139 | 80 | 0.6, 1.4 |

The limit alone moved the queue into the alert store, whose pending verdicts take about 4 KB each. And with a faster decider, the client fell behind: each read first committed a batch itself, and so got one page for
every two commits. The first guess was a slow client. A request for a single alert that took a second showed otherwise.

A queue by rule in the reporter was built and removed. Its test passed without it, because a storm's verdicts are already reported after live ones.

The 1.4 GB and 6 alerts a second were not reproduced at this rate.

## Checkpoints, and the feed

The system test of a storm then failed three times on a loaded host, with other alerts up to 11 s late. Metrics and stack traces of copies of it showed two causes (one run each, builds with assertions).

1. At 64 MB of WAL a commit ran a checkpoint itself, and its sync took seconds. Commits without a pause never let the WAL start again, and the faster decider reached that size several times in a storm.
   With six storms on one disk, other alerts waited 3 to 5 s. Background checkpoints every 250 ms changed nothing. Nor did syncing the database after each of them, which SQLite omits if a commit has
   overtaken the checkpoint (d082f00, removed in the next commit); the test failed again with it. The limit is now 1 GiB, and the slowest of 72 alerts took 1.9 s. The WAL had about 300 MB near the 30,000th alert.
2. With two storms on an idle host, the first cross-site alerts of the other rule took up to 9 s, and those in one site under 0.5 s. Another run took 3.6 s until the verdict. The next section
   has the cause. A release build of 0.2.3 took 0.7 s.

## The storm's verdicts filled the live window

`a_storm_of_alerts_ashore_delays_no_alert_of_another_rule` failed in five of six CI runs of 0.3: the first six attacks alerted at once, and the later ones took up to 18 s. It passed on a loaded host, which hid the cause.
Three guesses were wrong: the WAL's checkpoints, the other tests beside it (4d15950), and the threshold at which the store pauses the mesh (27b473a).

At the highest scheduling priority it failed two of four times outside CI. The wait was before the decision, and the candidate did not exist yet. A count of the received bytes by peer and kind showed 3.5 MB/s of verdicts on the live
channel of a mirror's link. Only an uplink moved a storm to the backlog channel. Elsewhere the faster decider of 0.3 kept the 512 KiB window full. A link flushes its subscriptions in order and its feeds last, so the feeds got nothing while
the verdicts' queue was not empty. Within one subscription, evidence had a quarter to a sixteenth of the verdicts' weight.

| option | result |
| --- | --- |
| a queue for each rule in a feed | not built: the whole burst of facts fits in the window, so their order was not the cause |
| a storm's verdicts on the backlog channel of every link | not built: a backlog is handled in slices of 16 KiB, so standbys would learn of verdicts late, and decide again |
| **a storm's verdicts get a quarter of the live window** | the slowest of 36 attacks took 0.74 s, in three runs at that priority. Before, 0.9 to 11 s in four |

A simulated link that acknowledges nothing reproduces it without timing. The failure in CI also delayed attacks inside one site, which the runs outside CI never showed.

The console changed with it:

- A congested store paused every report, so another rule's verdict waited for the next commit. It now pauses only those of storms and backlogs.
- When a checkpoint finds 64 MiB of WAL, the store pauses those reports until a checkpoint has caught up. The WAL then starts again.
- Each document created a zstd context and loaded the dictionary. Those functions had 9% of the console's samples in a storm, not counting their allocations. Each thread now keeps its contexts.

The console used 0.7 cores at about 1,400 alerts a second, and the nodes' deciders were the limit. So it does not yet skip the check of a known episode, or batch the writes of incidents.

On a saturated host, six nodes decided 100 to 150 cross-site episodes a second. On 0.3.1, 100,000 episodes of 50 events took 324 s, and were still unverified when listed. The slowest alert of another rule took 75 s. That size has not been run again.
Up to 0.3.3, 0 of 55 such alerts took over 5 s in a storm of 8,000 episodes, and 55 of 163 in one of 15,000 on a busier host. Of 150 episodes at once on one vessel, the last took 6 to 8 s in the simulator.
