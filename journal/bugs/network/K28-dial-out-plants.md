# K28: plants that only dial out lose episodes
- Class: L
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `plants_may_only_dial_out`
- Rerun: `network:outbound_plants` passed once; the case is a race
- Cost: none known

Sites disagreed on whether such a plant was live, and so on the ring's owners. In 0.2 it offers no owners, and uploads its logs to mirrors, which serve in its place.
