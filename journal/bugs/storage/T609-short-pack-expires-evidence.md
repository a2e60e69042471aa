# T609: a pack with short timespans expires evidence that its rollback needs
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_pack_with_shorter_timespans_expires_no_evidence_for_three_days`
- Rerun: it has no check, and was reproduced only in the harness
- Cost: after a pack shortens the longest timespan, the disk space is freed three days later. One more state value, `longest-horizon`

Evidence was kept for the retention period, the longest timespan of the current pack, and a day. A pack that dropped a rule of 7 days by mistake
deleted the oldest 7 days within a minute. After the rollback, a late event from the start of the retention period lacked its earlier evidence.

A node now stores the longest timespan. A shorter one applies after three days, the time in which a removed rule may return, or after the retention period if that is less.

A second lead from the same reading is the documented behaviour, and loses nothing: a site that retires one of only three large archives refuses events
once its small archives are full, until it has a third large one. Operations now says so, and `tests/archives.rs` has
`a_site_that_retires_one_of_three_large_archives_refuses_events_until_it_has_a_third_again`.
