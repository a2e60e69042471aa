# J16: alerts are late during a restore, after all mirrors fail, and at 64 kbit/s
- Class: P
- State: partly fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_site_detects_new_events_in_time_while_a_mirror_restores_it`; `crates/hmesh-sim/tests/simulation/failover.rs`: `alerts_stay_timely_when_all_mirrors_fail`
- Cost: as [T552](../storage/T552-refill-delays-alerts-on-board.md)
- Remaining: an episode that needs lost events waits until the restore brings them. At 64 kbit/s under two to five times the production load, the median is 3 to 7 s and the slowest alert takes 18 to 58 s ([previews](../../design/previews.md)); that needs real processes, so no test in CI shows it. After the failure of all mirrors alerts took up to 5.9 s on 0.2

A restore no longer delays episodes of newer events ([gaps](../../design/gaps.md)). The former test needed two lost events within 5 s, while a throttled restore brought them after about 80 s. Its replacement requires that alert after the restore.

## Until 0.2.3

Release 0.2 reduced the slowest alert after the failure of all mirrors from 8.7 to 5.9 s (journal/measurements/earlier-uplink-figures.md).

Nobody worked on the rest. The wait for a restore prevents false alerts from events that are sent again ([partial views](../../design/partial-views.md)).
The pacer still counts packets that only acknowledge as in flight ([assumptions](../../design/assumptions-storage-transport.md)); its effect is not measured.
