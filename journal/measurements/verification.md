# What the correctness fixes cost, and how they were checked

## Unconfirmed leads

None was traced. The first five were seen during the work on release 0.3, and the other observations in 0.2.

- Default seed 5030 raises a false alert by node at the ring. Its retention period is 60 s, the events are 6 minutes old, and every node has just restarted.
- Default seed 5375 raises two false alerts by node. It combines a saturation with slow role holders, a revocation and a short retention period.
- On one build with the fix of N24 and without that of N30, default seed 42 raised a false alert by node in the ring, 12 s after the vessel's mirror had recovered from a full disk, and apparently as a pack arrived.
  The mirror answered the request for copies from its own index. The release passes that seed, possibly only through other timing.
- In one random run before the last fixes, 10 verdicts counted copies without an excuse that the tester's oracle knew, and 12 alerts were not marked. Some of those 12 were that oracle's error.
- Twice, a vessel never listed an episode of its own that the shore had decided while one of its two nodes was down. Four runs and 180 seeds did not repeat it. The simulator now checks that every node lists its site's episodes.
- With 30-day clock steps and a retention of 150 s, 2 episodes were missed and 3 were late. They fit expiry, and [T861](../bugs/storage/T861-clock-step-refetches-copies.md) may have been the cause. The simulator now draws both.
- Once, a verdict counted a vessel's node 46 s after it was cut off.
- Two alerts were about 55 s late during a console's refill, on a saturated host.
- One production run had one false alert of one host, which a split port decided 43 s after the heal (T76). It fits a backlog that outlasted the wait of 30 s. The console now [marks](../design/gaps.md#marking-an-alert) such an alert.
- From reading: entries that overtake the record of an expiry's survivors lie in no [gap](../design/gaps.md#costs).
- From reading: the inventory of a holder with a slow clock may expire at once, and void no settlement.
- From reading: a node does not see a flood in another site, so the repeats of a summary of its withheld events may pass for a second source ([T570](../bugs/inputs/T570-summary-of-withheld-events.md)).

## Leads that release 0.3 resolved

| lead | result |
| --- | --- |
| after a restart, a lowered threshold missed episodes that began before its look-back | fixed: [the ring started a timespan too late](../design/rule-scope.md#what-the-first-design-missed) |
| 250 brute-forcing addresses were not thinned | fixed: [N3](../bugs/detection/N3-many-floods-not-thinned.md) |
| logs were doubled under `nocreate` with `compress`, and under rsync (two leads) | [the cause is removed](../bugs/inputs/lead-doubled-logs.md) |
| syslog-ng's JSON doubled a line with invalid UTF-8 | [fixed, with a limit](../bugs/inputs/lead-syslog-ng-escapes.md) |
| the second search of T602's guard may hide an episode | fixed by the [gaps](../design/gaps.md), in `a_survivor_that_is_newer_than_all_expired_originals_is_a_source` |
| the backup of a flood with old dates may not pass a floor; retiring a site may lose its unreleased events (two leads) | [neither holds](../design/flood-backups.md#two-leads-that-did-not-hold) |
| a small node's floor may drop a flood's marker | never reproduced. Such a node now asks an archive, in `a_node_that_keeps_no_history_asks_an_archive_which_nodes_were_flooded` |
| a second upgrade from 0.1 may revive old states | [fixed, or a limit](../bugs/console/lead-second-upgrade.md) |
| `retroactive` changed after a console's refill | [fixed](../bugs/console/lead-retroactive-after-refill.md) |
| a retroactive alert may reach no output | fixed, in `a_retroactive_alert_is_sent_if_the_output_selects_no_earlier_alert_of_its_incident` |
| a read error may drop an archive, and zeros may join two lines | [fixed](../bugs/inputs/lead-file-read-errors.md) |
| backlog traffic may delay a handoff's confirmation | [fixed](../bugs/storage/lead-handoff-confirmation.md) |

## Release 0.2.3: cost

2052b59 (0.2.2) against 3b165b2, alternately, three runs each, with the commands and the hardware of the 0.2.0 comparison below.

| figure | before | after |
| --- | --- | --- |
| thousands of raw lines per CPU second | 311, 285, 292 | 311, 318, 366 |
| detection, median of 76 alerts, ms | 28, 30, 29 | 29, 29, 29 |
| acknowledgement p99, ms | 6, 6, 6 | 5, 6, 5 |
| median node, % of a core | 0.85, 0.85, 0.90 | 0.85, 0.95, 0.90 |
| median node, MB | 26.6, 26.6, 26.4 | 27.0, 27.0, 26.9 |
| a vessel's uplink under four attacks a second, kbit/s | 125, 124, 124 | 125, 124, 124 |

The same for 61e2412, with `hmesh bench heal --topology 1000 --duration-s 100 --seed 7`, on a host with other tenants. No run had a missed, false or duplicate alert among 398.
The two later fixes, of T851 and T860, were not timed. Nor was the file input: with 3,000 logs over its descriptor limit, a tester saw about 1.5 times the CPU.

| figure | before | after |
| --- | --- | --- |
| last of 113 late alerts, s | 3.2, 3.9, 4.3 | 3.4, 3.1, 4.8 |
| detection p99, ms | 538, 502, 527 | 523, 522, 495 |
| slowest of 16 detections after a fault, ms | 134, 126, 102 | 373, 98, 392 |
| acknowledgement p99, ms | 19, 28, 26 | 17, 19, 24 |
| median node, % of a core | 1.03, 0.98, 1.01 | 0.93, 0.97, 1.02 |
| thousands of raw lines per CPU second | 362, 313, 330 | 380, 377, 366 |

## Release 0.2.3: checks

| check | build | result |
| --- | --- | --- |
| `cargo test` in a fresh clone, on 2 cores | 61e2412 | passes in 16 minutes, without the build |
| the 147 reproductions | 61e2412 | 143 pass. `equal_access_lines` (T50), `rsyslog_restart` (T52) and `input_edge_cases` (J10) fail. The trigger of `expired_reupload` cannot fire |
| an independent record of requests: 32 nodes, 360 s, 41,106 events and 61 faults | 61e2412 | all 2,206 required episodes listed, and no score inflated. Flags: 35 of 3,885 checks of sources, all within P1's exceptions for copies; and 4 of 623 scores within 15 s of a fault lacked peers' events |

Three testers, all models, tested 0.2.2, and six more tested the fixes. Each found new bugs, so more are likely. Some fixes stay although they caused or widened a smaller bug:
T791, T802, T840 to T842, T850 and T853. No tester tried the fixes of T851 and T860.

## Release 0.2.2: cost

c7fae0a (0.2.1) against 89dd9a4, alternately, three runs each, with the commands and the hardware of the 0.2.0 comparison below.

| figure | before | after |
| --- | --- | --- |
| thousands of raw lines per CPU second | 376, 262, 324 | 347, 380, 328 |
| detection at a vessel, median of 22 alerts, ms | 408, 408, 411 | 411, 409, 409 |
| acknowledgement p99, ms | 5, 6, 6 | 6, 6, 6 |
| median node, % of a core | 0.90, 0.90, 0.95 | 0.90, 1.00, 0.95 |
| median node, MB | 26.3, 26.3, 26.3 | 26.5, 26.3, 26.4 |
| a vessel's uplink under four attacks a second, kbit/s | 125, 126, 126 | 126, 123, 123 |

The same for 0f5083b, with `hmesh bench heal --topology 1000 --duration-s 100 --seed 7`, on a host with other tenants. No run had a missed, false or duplicate alert among 398.
Later commits were not timed.

| figure | before | after |
| --- | --- | --- |
| last of 113 late alerts, s | 4.0, 5.5, 4.7 | 5.2, 4.6, 4.1 |
| detection p99, ms | 564, 583, 491 | 506, 492, 545 |
| acknowledgement p99, ms | 37, 76, 32 | 44, 27, 24 |
| slowest acknowledgement, ms | 1,458, 1,727, 1,294 | 1,764, 1,635, 1,226 |
| median node, % of a core | 1.08, 1.15, 1.03 | 1.17, 1.03, 1.05 |
| thousands of raw lines per CPU second | 385, 208, 302 | 278, 244, 326 |

Flood backups cost traffic inside a site. Under a scanner, a node sent 54.1 packets a second instead of 51.3, against a limit of 54.8. An earlier
run with a shorter warm-up exceeded its limit. With 100 flooding addresses, their collector sent 55 KB/s on the LAN, about 100 times as much.

## Release 0.2.2: checks

| check | build | result |
| --- | --- | --- |
| `cargo test` in a fresh clone, on 2 cores | c7fae0a | passes in 15 minutes, without the build |
| an independent record of requests under random faults, five runs with about 230,000 events | c7fae0a | no inflated score, and no duplicate or lost alert. Four runs listed every required episode. The fifth missed 83, all with file inputs on full nodes, which the harness counted as acknowledged |
| simulator, 500 `random` and 300 `extended` seeds | 89dd9a4 | no broken promise |
| the 147 reproductions | 87c0616, before its rebase | 142 pass. `equal_access_lines` (T50), `rsyslog_restart` (T52) and `input_edge_cases` (J10) fail. The trigger of `expired_reupload` cannot fire. `expired_port_node` stopped in its setup, under `faketime`, and passed when run again |
| the same | 0f5083b | 143 pass. The same three fail, and the trigger of `expired_reupload` cannot fire |
| an independent record of requests: 32 nodes, 360 s, 39,345 events and 53 faults | 0f5083b | all 2,232 required episodes listed, and no score inflated. Flags: 76 of 3,752 checks of sources, all within P1's exceptions for copies; one low score 0.4 s after a resume; and 2 of 27,494 requests without a reply, probably on stale connections |
| the same during an upgrade from 0.2.1, node by node: 16 nodes and 40,332 events | 0f5083b | all 2,303 required episodes listed. 17 of 3,321 checks of sources were flagged, all for floods without a host |

Three testers, all models, tested 0.2.1, and eight more tested the fixes. Each found new bugs, most of the later ones caused by fixes, so more are likely.
No tester tried the fixes of T620, T632, T640, T641 and T650.

## Release 0.2.1: cost

625d3c1 (0.2.0) against 24065bf, alternately, three runs each, with the commands and the hardware of the 0.2.0 comparison below.

| figure | before | after |
| --- | --- | --- |
| thousands of raw lines per CPU second | 348, 265, 292 | 334, 292, 327 |
| detection, median of 76 alerts, ms | 29, 30, 31 | 29, 30, 29 |
| acknowledgement p99, ms | 5, 5, 5 | 6, 6, 6 |
| median node, % of a core | 0.85, 0.80, 0.90 | 0.95, 0.95, 1.00 |
| median node, MB | 25.3, 25.4, 25.2 | 25.6, 25.8, 25.7 |
| a vessel's uplink under four attacks a second, kbit/s | 124, 125, 124 | 124, 125, 122 |

The same for 26199b3, with `hmesh bench heal --topology 1000 --duration-s 100 --seed 7`. No run had a missed, false or duplicate alert among 398. Later commits were not timed.

| figure | before | after |
| --- | --- | --- |
| last of 113 late alerts, s | 3.4, 3.4, 3.3 | 3.9, 3.6, 3.8 |
| detection p99, ms | 495, 487, 531 | 583, 545, 502 |
| acknowledgement p99, ms | 17, 20, 25 | 22, 22, 23 |
| slowest acknowledgement, ms | 612, 749, 801 | 1,597, 1,125, 1,079 |
| thousands of raw lines per CPU second | 435, 379, 326 | 388, 344, 368 |

Local clusters set `shared_host`, so they omit the new sync of original lines. In one pair of production runs with faults, a vessel
sent 202 to 210 kbit/s instead of 184 to 188.

## Release 0.2.1: checks

| check | build | result |
| --- | --- | --- |
| `hmesh bench promises --topology 200 --workload production --duration-s 420 --seed 1799487380000`, on a busy machine | 24065bf | 2,294 episodes: none missed, false or duplicate. Acknowledgement p99 was 1.5 s, and one late alert took 30.1 s. Beside it, 0.2.0 had 1.3 s and 8 such alerts |
| an upgrade from 0.2.0, node by node, under load and with a vessel away | 24065bf | 1,541 alerts, none lost or repeated |
| an independent record of requests under random faults, two runs | 24065bf | every required episode listed, and exact final scores. Flags: slow answers on a saturated host, low scores at a wiped port during a cut, and 12 alerts whose disks the run had apparently all wiped or rolled back |
| the same with 17 nodes, 360 s and 42,159 events | dbcb6de | every check held, except two copies at a paused node, which P1 permits, and one line fetch that was `unreachable` 4 s after an uplink change |
| simulator, 500 `random` and 300 `extended` seeds | ccfd426 | no broken promise |
| 140 reproductions of the known bugs, some ported to 0.2 | ccfd426 | 135 pass. `equal_access_lines` (T50), `rsyslog_restart` (T52) and `input_edge_cases` (J10) fail. The trigger of `expired_reupload` cannot fire, and `identity` did not find its data |
| all 147 reproductions | 27d356b | 142 pass. The trigger of `expired_reupload` cannot fire. The same three fail, and so did `early_expiry`, for which the fix of [T336](../bugs/inputs/T336-burst-evicts-original-lines.md) was undone |

Three testers, all models, tested 0.2.0, and seven more tested the fixes. Each found new bugs, so more are likely.

## Release 0.2.0: cost

ed030bc (0.2 before the fixes) against 5b94521, alternately, three runs each, on an idle machine of 32 AMD EPYC cores. The last ten commits came later.

```sh
hmesh bench steady --topology 100 --duration-s 20 --seed 7
hmesh bench-ingest builtin-pack --seed 311 --events 1000000 --runs 1 --input HTTP
```

| figure | before | after |
| --- | --- | --- |
| thousands of raw lines per CPU second | 386, 348, 353 | 342, 315, 377 |
| detection, median of 76 alerts, ms | 29, 29, 29 | 29, 32, 30 |
| detection, maximum, ms | 427, 426, 559 | 534, 442, 557 |
| acknowledgement p99, ms | 5, 6, 5 | 5, 6, 6 |
| median node, % of a core | 0.80, 0.85, 0.85 | 0.75, 0.85, 0.85 |
| median node, MB | 24.4, 24.3, 24.4 | 25.3, 25.1, 25.1 |
| a vessel's uplink under four attacks a second, kbit/s | 97, 98, 99 | 126, 124, 124 |

The uplink's rise is probably T111's third copy; it was not measured alone. The ingest ranges overlap.

## Release 0.2.0: checks

| check | build | result |
| --- | --- | --- |
| the 147 reproductions of the known bugs, some ported to 0.2 | f97b05c | 142 pass. `equal_access_lines` (T50), `rsyslog_restart` (T52) and `input_edge_cases` (J10) fail. The trigger of `expired_reupload` cannot fire. `identity` did not find its data, and passed when run again on a later build |
| `hmesh bench promises`, 200 nodes, 600 s, on a busy machine | f97b05c | 2,395 episodes: none missed, false or duplicate. 14 of 15 checks pass; 3 late alerts took 30.1 to 30.3 s ([T120](../bugs/network/T120-late-alerts-after-faults-at-heal.md)) |
| an independent record of requests under random faults, two seeds | f97b05c | none of 4,184 episodes missed, and no score inflated. Not examined: 60 alerts that its strict check of copies flagged, and four low scores around pauses. 46 scores were 503, some without a fault, after which J9's condition was narrowed |
| simulator, `random` and `extended` seeds 0 to 799, `large` 0 to 19 | 8685fd0, before its last rebase | no broken promise. `extended` seed 81 had found T112 |

Three testers, all models, tested 0.2.0 before the fixes, and five more tested the fixes. Each found new bugs.

## Release 0.3.0 against 0.2.3

`hmesh bench all --workload production --topology 200 --duration-s 60 --attack-rate 10 --seed 11`, with `--executable` for the old release, on
32 idle AMD EPYC cores. The builds ran alternately, three times each. No run had a missed, false or duplicate alert among 607.

| | 0.2.3 | 0.3.0 (b5f1aae) |
| --- | --- | --- |
| detection p50, ms (210 samples) | 139, 122, 118 | 126, 123, 130 |
| detection p99, ms; the slowest involve a vessel | 4,220, **8,726**, 1,684 | **11,220**, 2,910, 1,830 |
| acknowledgement p99, ms | 11, 10, 16 | 12, 13, 12 |
| median node, % of a core | 1.68, 1.65, 1.68 | 1.82, 1.82, 1.75 |
| median node, MB | 35.5, 35.6, 35.6 | 37.0, 36.8, 36.9 |
| last late alert, s | 4.4, 4.7, 4.9 | 4.4, 4.6, 4.9 |

## Release 0.3.5

Three independent tests, by models, tried the speed changes and the fixes on real processes, up to 9a01ecf9. They found V146 and V148 to V151. The fixes of those, of V147 and of V153 had no such test.
Their leads, none traced:

- In one run of 584 episodes, a ring alert from one vessel's evidence was not on board after 60 s. `notifier.rs` skips verdicts of one site.
- Under faults, a third of the scores stayed incomplete, and an episode was missed after a flooded disk's loss in 1 of 8 tries. Release 0.3.4 gave a third, and 4 of 9.
- By the dense fleet's profile, the console completes only about a fifth of the sampled alerts while the load lasts. Whether all are verified afterwards was checked only on a small fleet.
- Seeds 920000 to 920099 list 3,650 episodes, against 3,808 on 0.3.4. Seed 930111 has a delay of 17 s.
- Member lists are compared by their counts, so a rebuild of equal size leaves a stale copy at a console.

The test of the WAL's restart became slightly weaker: it does not show the blocking checkpoint. Three tests of summaries now cover only an owner of the first rank.
