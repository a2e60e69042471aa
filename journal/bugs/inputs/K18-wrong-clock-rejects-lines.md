# K18: a wrong clock rejects acknowledged lines
- Class: L
- State: fixed
- Found by: a tester of release 0.1, a model
- Test: `tests/system/node/clock.rs`: `lines_that_a_wrong_clock_rejected_count_once_it_is_corrected`, `an_open_connection_follows_a_change_of_the_system_time_zone`
- Rerun: the row has no check; these tests pass
- Cost: none known

Release 0.2 had already fixed this. Matching lines that are rejected for their time are synced to a bounded store, and read
again at each start and each step of the clock. The zone is polled each second.
