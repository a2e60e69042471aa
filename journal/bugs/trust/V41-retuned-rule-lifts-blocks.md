# V41: retuning a rule lifts blocks whose proofs still meet it
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `retuning_a_rule_keeps_the_blocks_whose_proofs_meet_it_under_their_alerts_ids`; `block_model.rs`
- Cost: none

A weight of 39 in place of 40 ended a block whose score fell from 119.9 to 116.9, with a threshold of 100.

The proof was checked under the rule in use, but against the score that the verdict had claimed under the former rule. A changed timespan also gave the block another alert id, which marks did not name.

The proof must now meet the threshold of the rule in use. The alert's id and window stay those of the verdict.
