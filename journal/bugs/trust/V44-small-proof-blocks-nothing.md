# V44: a verified alert of 50 events at busy collectors blocks nothing
- Class: L
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_proof_with_a_chunk_for_each_of_100_events_blocks`
- Cost: a verdict of a rule with `respond` may have 96 KiB, on every link
- Remaining: a proof of over 80 KiB still blocks nothing, nor does one of over 12 KiB from before the rule had `respond`
- Expected failure: `a_proof_with_a_chunk_for_each_of_1000_events_blocks`, `a_large_proof_blocks_once_its_rule_gets_a_response`

An event in a chunk of its own costs about 350 bytes of proof, so 40 events exceeded the limit of 12 KiB. The verdict then had a sample, which no node can check.

A rule with `respond` now keeps a proof of up to 80 KiB, which is what an entry can hold. `rules check` warns of a threshold above 200 events. A larger proof would need several entries, in a format that 0.3.3 cannot read.
