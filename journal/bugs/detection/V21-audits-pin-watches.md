# V21: watches that await an audit fill the table
- Class: P
- State: fixed
- Found by: an independent test of the system's limits, by a model
- Test: `crates/hmesh-proto/src/tests/watches.rs`: `episodes_that_await_an_audit_leave_room_for_the_watch_of_an_attack`; `crates/hmesh-proto/src/tests/copies.rs`: `forged_copies_hide_no_episode_whose_watch_is_suspended_during_the_audit`
- Cost: the full table no longer slows the arrival of such episodes, so the 65,536 that may await an audit or a comparison are reached sooner. Further ones are queued only at their next event

One host logged 48,000 addresses to collectors in two sites. The cross-site alerts of that rule then took 60 s, on an idle fleet.

A watch could not be suspended while its episode awaited an audit or a comparison, and those drained at 50 a second. At the limit, each new watch of the rule waited 60 s for room.

Both read the owner's index, which keeps the facts of a suspended watch, so they no longer keep the watch. It resumes if an audit fails, or if the index is emptied before then.
An audit also awaits deferred heads only if a vessel has some of its copies.
