# T9: many inner groups keep every node busy
- Class: H
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `a_costly_search_that_finds_nothing_is_not_repeated_for_each_event`
- Rerun: `nested_groups` failed on 0.2 (53% of a core, acknowledgement p99 0.40 s) and passes now (23%, 0.16 s)
- Cost: the alert of a key whose last search was costly and found nothing waits up to 2 s

With 200,000 inner groups, every event of the address started a search, which copied or rebuilt all the groups.

Copies of an evaluator now share their unchanged groups, and a nested rule's search has shorter slices. A search that was costly and
found nothing delays the next one of its episode, in proportion to its cost. Counting only the facts read was not enough: a search that
resumes from its snapshot reads few, so the snapshot's size counts too. That still left 45% of a core, until the
size was estimated from 256 groups instead of all.
