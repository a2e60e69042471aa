# N66: two simulator seeds raise false alerts by node, and one leaves an alert unverified
- Class: W
- State: open
- Found by: the simulator
- Test: none. `cargo run --profile simulation -p hmesh-sim --example simulate -- --seed N` showed each; any change of timing can hide it
- Cost: none, since nothing has changed
- Remaining: all three are untraced

| default seed | result | circumstances |
| --- | --- | --- |
| 5030 | a false alert by node at the ring | a retention period of 60 s, events 6 minutes old, and every node has just restarted |
| 5375 | two false alerts by node, also on a177f6a0 | a saturation, slow role holders, a revocation and a short retention period |
| 1464 | an alert stays unverified, against P5 | a revoked console, and the only site then loses its disks |

Seeds 5030 and 5375 are of a run of 400 on f83bfa1a, in which five failed. Seed 1464 is of an earlier run of 2,000. There, seed 597 also failed; it passes with later timing, and was not traced either.
