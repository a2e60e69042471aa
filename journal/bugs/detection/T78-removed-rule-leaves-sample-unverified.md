# T78: a sampled alert cannot be verified once its rule has left the pack
- Class: P
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `a_sample_is_completed_after_its_rule_has_left_the_pack`, `a_sample_is_completed_from_evidence_that_no_holder_has_indexed`
- Rerun: `removed_rule_sample` failed before and passes now
- Cost: a new proof query. For each such alert, a holder of each site reads the segments of the alert's period; not measured. The alert is verified after 30 s instead of 10 s

The console completes a sample by asking a holder for a key's facts, and the holder read them from its index of the current
rules. After a pack had removed or regrouped the rule, every answer was empty.

If the fleet has used the verdict's rule and the current pack derives other facts, the console now sends that rule with its
second and later attempts. The holder derives the facts from its logs, in paced slices, and keeps the positions for the further
pages. Only a console may ask this, and it does not for an invented rule.

Reading the former rule's facts from the index would have been cheaper. But a mirror never indexes them if a vessel's evidence
arrives after the new pack, nor does a holder with a new disk.

A scan keeps the newest 131,072 entries of its key in one site. A holder of release 0.1 ignores the query.
