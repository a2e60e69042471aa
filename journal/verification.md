# What the correctness fixes cost, and how they were checked

## Unconfirmed leads

- A fuzz run with changes of time zone doubled lines of numbered logs with logrotate's `extension .log`.
- With logrotate's `nocreate` and `compress`, a rotation within 2 s of a stop seems to be read again.
- Logs that are named like each other's rotations showed double counts and losses that were not all traced. T414 was one cause.
- From reading: `subtract_expired` reads chunks in one turn of the event loop, which large segments of mixed ages could stall.
- From reading: a handoff of history counts as stored once it is sent, even if the archive is over its budget.
- From reading: a node that boots with a slow clock stores a wrong arrival time of a pack for good.
- After two upgrades with renames, `hmesh verify` with the current pack refused 4 and 5 proofs. They probably need the earlier pack.
- Two alerts were about 55 s late during a console's refill, on a saturated host.
- One production run had one false alert of one host, which a split port decided 43 s after the heal (T76). It was not traced.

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
| all 147 reproductions | 27d356b | 142 pass. The trigger of `expired_reupload` cannot fire. The same three fail, and so did `early_expiry`, for which the fix of [T336](bug-T336-burst-evicts-original-lines.md) was undone |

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
| `hmesh bench promises`, 200 nodes, 600 s, on a busy machine | f97b05c | 2,395 episodes: none missed, false or duplicate. 14 of 15 checks pass; 3 late alerts took 30.1 to 30.3 s ([T120](bug-T120-late-alerts-after-faults-at-heal.md)) |
| an independent record of requests under random faults, two seeds | f97b05c | none of 4,184 episodes missed, and no score inflated. Not examined: 60 alerts that its strict check of copies flagged, and four low scores around pauses. 46 scores were 503, some without a fault, after which J9's condition was narrowed |
| simulator, `random` and `extended` seeds 0 to 799, `large` 0 to 19 | 8685fd0, before its last rebase | no broken promise. `extended` seed 81 had found T112 |

Three testers, all models, tested 0.2.0 before the fixes, and five more tested the fixes. Each found new bugs.
