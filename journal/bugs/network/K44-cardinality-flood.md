# K44: a flood of distinct addresses delays a vessel's quiet attacks
- Class: P
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-sim/tests/simulation/overload.rs`: `a_flood_of_distinct_entities_leaves_other_attacks_timely`
- Rerun: `stress_cardinality_flood` passes; the slowest alert took 1.2 s
- Cost: none known

All live evidence shared one queue. In 0.2 the entries of a log that the link cannot carry join the backlog ([link sharing](../../design/link-sharing.md)).
