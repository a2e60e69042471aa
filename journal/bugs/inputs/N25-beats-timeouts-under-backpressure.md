# N25: under backpressure, queued Beats clients time out and send their windows again
- Class: P
- State: fixed
- Found by: an overload of real processes, a model
- Test: `crates/hmesh-ingest/src/input/beats.rs`: `a_window_gets_keepalives_during_one_long_step_or_many_short_ones`
- Cost: six bytes every 5 s to each waiting client

An input decodes for 64 clients at a time. The others waited for a permit without keepalives, so after 30 s they reconnected and queued again, while their old sessions still did their work.
The keepalive timer also restarted at each step of a window. It now runs over all the time for which the node is busy. The test covers the timer; only the runs below cover the wait for a permit.

One node of three had 400 Beats clients with a timeout of 30 s, 8 RELP clients and a growing file. The clients were scripts. Both peers were stopped 95% of the time for 45 s. Then one, the other and both were paused, for 10 s each.
These are debug builds on a loaded host, once each.

| | before | after | after, with 4 Beats clients |
| --- | --- | --- | --- |
| Beats timeouts | at least 716 | 0 | 0 |
| longest wait of a Beats client for any reply | over 30 s | 5.4 s | 5.2 s |
| longest wait for a RELP window | 14 s | 11 s | 8 s |
| acknowledged windows and file blocks that a node lacked at the end | 0 of 758 | 0 of 1,460 | 0 of 2,012 |

The first and last event of each window were checked. The total rate was above zero in every 5 s. Inputs take turns by batch, so beside 400 clients the file waited up to about 35 s for its turn.
