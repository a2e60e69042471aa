# T531: a node that starts with a slow clock stores a wrong time of a pack for good
- Class: P
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_slow_clock_at_a_start_or_until_a_step_leaves_no_wrong_time_of_a_publication`
- Rerun: reproduced in the protocol's tests only
- Cost: a node that gets a pack while its clock is slow, and is restarted before the clock is set, keeps the earlier time. It then evaluates more of the past after a revocation, and misses nothing

Every compilation of a pack, also at a start, stored the present for each date that was ahead of it. A time is now stored only when a publication first arrives,
and is removed if a step of the clock confirms the date.
