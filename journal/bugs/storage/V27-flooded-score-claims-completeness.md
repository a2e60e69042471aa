# V27: a flooded key's score is too low with `complete: true`
- Class: W
- State: fixed
- Found by: independent tests of 0.3.3, by models
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `the_score_of_a_flooded_key_is_not_complete`
- Cost: a score is incomplete even if the flooded node has published every event

The origin of a flood withholds events, and the score did not say so: 1,296 of 28,575 final scores were too low. A score that reads a fact of a flood log is now incomplete, as an entity lookup already was.
