# J14: whole-key reads stall a node, and some data never expires or is loaded again
- Class: H
- State: fixed; a limit without a console
- Found by: a model that read the journal
- Test: `crates/hmesh-correlate/tests/correlate/costs.rs`: `a_search_without_unproven_copies_keeps_to_the_read_budget`, `a_check_of_copies_keeps_to_the_read_budget`, `a_search_for_a_witness_by_host_keeps_to_the_read_budget`
- Cost: none
- Remaining: without a console, verdicts never expire. One host whose clock is ten days behind makes every new ring owner load ten days, newest first

The search after a failed audit now reads in slices, like the search around [gaps](../../design/gaps.md). It tests each copy as it reads it, instead of listing all unproven ones first, so new forgeries cannot outrun it.

## Until 0.2.3

[T10](T10-hot-key-stall.md) fixes the reads of score queries and nested rules. The four in `engine/copies.rs` were found by reading, and need a key of millions of facts
that cannot be thinned and names no two hosts. Three now read in slices: an audit keeps its position, and a candidate keeps its search for a witness with more sites or hosts. Either is repeated if the
episode got new facts meanwhile, and the witness of a suspended search is never decided.

The evaluation after a failed audit still reads in one call. It must exclude every unproven copy that is stored at that moment. In slices, a server could add forged copies faster than they are excluded.

A verdict expires only on a console's receipt (T15), since P5 promises its delivery after any outage. That has no fix, and so no test. Take a fleet that will never have a console, and one whose console
first connects a day after any chosen expiry. Until then every node has the same inputs in both, and in the second it must keep the verdict.

A new owner still loads back to the oldest unsettled event. Since 0.2 it loads the newest timespan first (K20), so live alerts do not wait. The
rest costs only traffic and time, and has no test.
