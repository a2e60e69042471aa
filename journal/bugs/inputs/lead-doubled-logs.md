# Leads: logs were doubled under `nocreate` with `compress`, and under rsync, with changes of the zone
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `tests/system/node/files.rs`: `each_line_counts_once_under_logrotate`; `tests/system/node/files.rs`: `each_line_counts_once_in_a_mirror_that_rsync_updates`; `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`
- Cost: see [file-input.md](../../design/file-input.md)

Neither run was traced in 0.2.3. Any second reading after a change of the zone doubled its lines, and the new input removes that cause ([file-input.md](../../design/file-input.md)).
