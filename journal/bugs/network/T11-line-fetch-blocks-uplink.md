# T11: fetching log lines delays a vessel's alerts, and calls its nodes unreachable
- Class: W
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-proto/src/tests/vessels.rs`: `lines_cross_an_uplink_behind_live_traffic_and_may_take_long`; `crates/hmesh-runtime/src/line_store.rs`: `lines_come_in_pages_and_an_overloaded_store_denies_none`
- Rerun: `line_fetch_blocks_uplink` failed before (536 of 600 lines unreachable). It passes now, as do its variants `many_alerts` and `slow_link`; unrelated alerts took at most 1.6 s
- Cost: a large request takes as long as the link needs. An origin scans its lines once for each page of 16 KiB

All batches of an alert's lines, each up to 512 KiB, were requested at once. They crossed the satellite on the control channel, ahead of evidence and
verdicts, and each had 6 s.

Lines now travel with the backlog's priority, in pages of 16 KiB, and a server has at most eight pages in flight from one site. A request that
has gone to another site waits up to a minute, while its next hop is heard. Inside the origin's site it still has 6 s.
