# T338: an event with a summed array counts twice across the upgrade
- Class: W
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-correlate/tests/correlate/contract.rs`: `an_event_with_an_array_counts_once_across_the_publication_of_an_outer_rule`, `an_array_changes_no_fingerprint_of_a_fact_without_its_amount`
- Cost: an entry has up to 257 elements beside the sum. A node of release 0.2.0 derives no amount from it
- Remaining: an entry that release 0.2 wrote has only the sum, so until it expires its resend can still count twice under such an outer rule

The elements are now always recorded beside the sum, which is the first attempt below. Only release 0.2.3 must interoperate with 0.3, and it reads that form.

## Up to release 0.2.3

The fix for [arrays in sums](lead-rules.md) records the sum where 0.2.0 records the elements. An amount enters the fingerprint of every fact of its rule, so a
leaf that needs no amount had two fingerprints for one event.

The sum is now recorded only if every leaf of each rule that reads the field sums it. A copy with the elements then gives such a rule no fact at all.

Two fixes of the remainder were tried in code. Each passed the expected-failure test:

- **Always recording the elements beside the sum.** Release 0.2.0 then derives no amount. With real processes, a console and a vessel's node of 0.2.0 listed 0 of 10 alerts of two upgraded nodes, and 10 of 10 without the change.
  That trades a rare double count for missed alerts in an ordinary upgrade. It becomes possible once no fleet has 0.2.0, and does not cover the entries that are stored by then.
- **Always putting the sum into the fingerprint.** It failed `an_array_changes_no_fingerprint_of_a_fact_without_its_amount`: an event that is sent again across the upgrade counts twice, which is the original bug.
