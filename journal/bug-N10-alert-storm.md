# N10: an alert storm takes up to 1.4 GB, and slows the decider
- Class: H
- State: partly fixed
- Found by: a tester of overload, a model
- Test: `crates/hmesh-proto/src/tests/storms.rs`: `the_standbys_of_a_storm_search_for_few_witnesses`, `a_storm_is_decided_although_the_first_decider_of_its_episodes_has_just_died`; `crates/hmesh-proto/src/detect/decider/candidate.rs`: `started_candidates_go_first_and_limit_only_the_starts_of_their_rule`. No test covers the two changes of the alert store
- Cost: in a storm, each rank waits up to 5 s, so a dead first decider delays that rule's alerts
- Remaining: another rule's alert can wait for a checkpoint on a busy disk, or behind the storm's facts; a waiting candidate takes a few hundred bytes, and the minute's checkpoint lists them all. The console still checks every verdict of a known episode, and writes incidents one at a time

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
   overtaken the checkpoint (d082f00, removed in the next commit); the test failed again with it. The limit is now 1 GiB, and the slowest of 72 alerts took 1.9 s. The WAL had about 300 MB near the 30,000th alert,
   so a storm of about 100,000 still meets one such stall. The remaining fix is to pause only the storm's verdicts while the WAL is near its limit.
2. With two storms on an idle host, the first cross-site alerts of the other rule took up to 9 s, and those in one site under 0.5 s. Another run took 3.6 s until the verdict. The likely cause is the
   storm's own facts, ahead in the feed. A release build of 0.2.3 took 0.7 s.

## Open: the system test fails, and CI does not run it

`a_storm_of_alerts_ashore_delays_no_alert_of_another_rule` passed in 0.2.3's CI. It failed in five of six CI runs of 0.3: the first six to ten attacks alert within about 2 s, and the later ones, in one site and across sites, take up to
10 to 18 s. **The cause is not known**, and it may be a regression. The larger WAL did not cure it. Nor did running it alone (4d15950), or pausing the mesh at 50,000 verdicts again (27b473a); both are undone.

It passed in the one CI run on a saturated host, and four times outside CI, with incremental builds. CI's build is not incremental, so its deciders may be faster, and its disk has just taken the builds' output. Start with those two differences:

```sh
CARGO_INCREMENTAL=0 cargo test --test system -- --ignored --nocapture a_storm_of_alerts_ashore
```
