# J14: whole-key reads stall a node, and some data never expires or is loaded again
- Class: H
- State: partly fixed
- Found by: a model that read the journal
- Test: as T10; expected to fail: `crates/hmesh-correlate/tests/correlate/costs.rs`: `a_check_of_copies_keeps_to_the_read_budget`
- Rerun: as T10; the other two parts were only read
- Cost: as T10
- Remaining: a ring owner reads a whole key in one call when it audits copies, or replaces a witness without two hosts. Without a console, verdicts never expire. One host whose clock is ten days behind makes every new ring owner load ten days

[T10](bug-T10-hot-key-stall.md) fixes the reads of score queries and nested rules. The four in `engine/copies.rs` have no budget either. They were found by reading, need a key of millions of facts
that cannot be thinned and names no two hosts, and were not changed: each would have to keep its progress in the decider's candidate.

A verdict expires only on a console's receipt (T15), since P5 promises its delivery after any outage. That has no fix, and so no test. Take a fleet that will never have a console, and one whose console
first connects a day after any chosen expiry. Until then every node has the same inputs in both, and in the second it must keep the verdict.

A new owner still loads back to the oldest unsettled event. Since 0.2 it loads the newest timespan first (K20), so live alerts do not wait. The
rest costs only traffic and time, and has no test.
