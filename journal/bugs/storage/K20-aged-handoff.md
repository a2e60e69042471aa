# K20: with 20 days of history, killing a key's three owners delays its alerts
- Class: P
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/retention.rs`: `a_new_owner_loads_the_newest_timespan_first_and_then_finds_the_old_episodes`
- Rerun: `aged_handoff` passed its one run on 0.2 (slowest of 97 alerts: 1.9 s). It had also passed once on 0.1
- Cost: none known

Release 0.2 had fixed this. A new owner loads the newest timespan first, and decides live episodes while the rest arrives.
