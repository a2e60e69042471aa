# N66: a simulator seed leaves an alert unverified
- Class: W
- State: open
- Found by: the simulator
- Test: none. `cargo run --profile simulation -p hmesh-sim --example simulate -- --seed N` showed it; any change of timing can hide it
- Cost: none, since nothing has changed
- Remaining: seed 1464 is untraced

| default seed | result | circumstances |
| --- | --- | --- |
| 1464 | an alert stays unverified, against P5 | a revoked console, and the only site then loses its disks |

The false alerts of seeds 5030 and 5375 were first listed here, and are now [S11](bug-S11-replay-after-a-longer-retention.md) and [S12](bug-S12-late-report-ends-a-lag.md). Seed 1464 is of a run of 2,000. There, seed 597 also failed; it passes with later timing, and was not traced either.
