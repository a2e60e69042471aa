# U4: faults of an earlier refused commit
- Class: W
- State: fixed
- Found by: a model that read the refused work
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_wrapped_line_keeps_its_own_time_host_and_identity`; `crates/hmesh-correlate/tests/correlate/properties.rs`: `each_batch_yields_exactly_the_episodes_that_it_completes`, `a_site_local_entity_has_the_episodes_of_each_site_alone`; `crates/hmesh-sim/tests/simulation/floods.rs`
- Rerun: `identity` passes on 0.2, and so do the tests above
- Cost: none known

A line counted twice if it came raw and in an envelope, `caps`, `site-local` and `and`/`or` were loaded but not evaluated, and three flood
tests of the simulator lost episodes. None of that remains in 0.2: the property tests generate caps, alternatives and site-local rules.

[Thinning](../../design/thinning.md) records that the flood tests were changed, found weaker by a review, and tightened again. One test of two floods
without hosts was replaced, because P1 no longer requires its alert. The refused commit was not available for a comparison.
