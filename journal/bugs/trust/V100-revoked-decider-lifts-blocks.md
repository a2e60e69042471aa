# V100: revoking a node that only decided lifts its automatic blocks for good
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_block_outlasts_the_revocation_of_its_decider`
- Cost: none

Any revoked key in a verdict ended its block, while the retained verdict kept the episode from being decided again.

A block now ends only for a revoked source, or for a decider none of whose verdicts are retained.
