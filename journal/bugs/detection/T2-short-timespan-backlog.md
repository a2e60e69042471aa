# T2: old logs under one-minute rules stop all detection
- Class: H
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-proto/src/tests/parts/decisions.rs`: `old_facts_add_no_candidate_to_a_long_queue_and_are_not_committed_until_evaluated`
- Rerun: `short_timespan_backlog` already passed on 0.2: the slowest unrelated alert took 0.5 s
- Cost: none known

In 0.1 every fact of a period without a summary became a candidate, and over a million of them queued ahead of live attacks.

Release 0.2 had fixed it. Above 16,384 candidates, old facts are only stored, and one pass over the index evaluates them later. The
rules also take turns in the decider's queue.
