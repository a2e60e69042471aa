# T694: after a corrected clock step, peers refuse new evidence as expired
- Class: L, W
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `events_count_right_after_a_clock_step_is_corrected_without_a_restart`
- Rerun: `clock_step_without_restart` failed for the tester and passes now
- Cost: a node whose clock steps back by over a day restarts its subscriptions

The clocks of all sites were 30 days ahead for 70 s. For up to a minute after the correction, peers refused new entries as expired, and never requested them again. Scores were too low, and alerts were missed until a restart.

Only the expiry pass moved the start of the retention period back, and it kept the refused positions. After a step back of the confirmed time, the start now moves at once,
the indexes admit new facts, and the node fetches what it had refused. What expired while two sites agreed on the wrong time does not count again ([T781](T781-clock-step-restores-copies.md)).
