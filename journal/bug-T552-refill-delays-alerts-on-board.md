# T552: a refill delays the alerts on board of new events that name no two hosts
- Class: P
- State: open
- Found by: the tester of T431, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/refill.rs`: `new_events_without_a_host_alert_in_time_on_board_during_a_refill`
- Rerun: none
- Cost: none
- Remaining: during a vessel's refill and just after it, such alerts can be up to 30 s late on board

A refill is announced like the backlog of a heal, and a decider waits for a backlog because it may show that one node has every event. Only the refill's events can, and the decider does not know their times.
No fix was tried.
