# T8: a day's backlog under a nested rule stalls a site
- Class: H
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/costs.rs`: `a_backlog_under_a_short_outer_timespan_is_read_a_few_times`
- Rerun: `nested_backlog` failed on 0.2 (an acknowledgement took 1.99 s) and passes now (0.22 s)
- Cost: none known

With an inner timespan of a day and an outer one of a minute, up to 1,440 windows became candidates, and each one's search read the
whole day. The test's 10,000 facts were read 1,000 times each. A decider ran 32 such searches in one turn.

The windows of one key are now merged into a range, and one background pass finds those that need a search. A pass leaves no shortfall,
so searches take over when a key has had as many passes as its range has windows: otherwise a lagging source would cause a pass for each
event. The pass alone left a stall of 1.18 s, so a decider's turn now also ends after 65,536 reads.

Such a pass, like that of a bulk load, now also yields the episodes that only copies in several sites refute, so that they are audited.
