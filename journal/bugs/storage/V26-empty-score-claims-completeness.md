# V26: `/v1/score` is 0 with `complete: true`, in five ways
- Class: W
- State: partly fixed
- Found by: independent tests of 0.3.3, by models
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `a_stale_or_emptied_archive_that_starts_first_claims_no_complete_answer`, `an_emptied_shore_site_is_complete_only_after_its_mirrors_have_answered`, `the_uplink_of_a_minority_does_not_make_an_emptied_vessel_complete`; simulator, as an expected failure: `a_score_that_claims_to_be_complete_is_exact_under_random_faults`
- Cost: one silent node makes the scores of its site incomplete; one state value, `site-completeness`
- Remaining: the five reported ways are fixed. Under random faults, the simulator still finds complete scores that lack events acknowledged over 5 s earlier (seeds 11 and 20 of 24). They are not traced. The predicate does not consider a member that answers probes while its entries are late, which is the likeliest cause

`complete` was inferred from a ready archive, a majority that counted suspects, and 10 s of uplink. A small, stale, emptied or cut-off archive met that, and so did an emptied shore site, and a vessel that had requested no refill.

Those tests are deleted. [Completeness](../../design/completeness.md) has the design.
