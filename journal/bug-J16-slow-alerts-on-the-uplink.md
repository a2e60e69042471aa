# J16: alerts are late during a restore, after all mirrors fail, and at 64 kbit/s
- Class: P
- State: partly fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-sim/tests/failover.rs`: `alerts_stay_timely_when_all_mirrors_fail`. Expected to fail: `crates/hmesh-proto/src/tests/known_bugs.rs`: `a_site_detects_in_time_while_a_mirror_restores_it`. The rest has no test: it shows as percentiles of timed benchmarks, which CI does not run
- Rerun: none; it has no check. The figures below were measured on 0.2 before its last correctness fixes
- Cost: none known
- Remaining: at 64 kbit/s, the p99 of detection is 4.2 to 6.4 s on the production load, and 13 to 16 s under 20 scanners. When all mirrors fail, alerts take up to 5.9 s. A site that has lost all its disks waits for its mirrors' restore

Release 0.2 reduced the slowest alert after the failure of all mirrors from 8.7 to 5.9 s (docs/uplink-performance.md).

Nobody worked on the rest. The wait for a restore prevents false alerts from events that are sent again ([partial views](partial-views.md)).
The pacer still counts packets that only acknowledge as in flight ([assumptions](assumptions-storage-transport.md)); its effect is not measured.
