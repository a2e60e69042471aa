# V25: after one cut, lookups answer "0 events" and name nothing as missing
- Class: W
- State: fixed
- Found by: independent tests of 0.3.3, by models
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `neither_side_of_a_split_site_claims_to_have_the_events_of_the_other`, `the_mirror_of_a_vessel_with_a_silent_member_claims_no_complete_answer`
- Cost: one silent node makes the lookups of its site lower bounds

Lookups tested only whether the holder had finished its copy of the history. A side without archives finished that as soon as its own leaves had sent their logs. A majority also ignored the minority.

Lookups now share one predicate with scores. A scan that cannot read a held entry is partial too. [Completeness](../../design/completeness.md) has the design.
