# J13: a resumed feed marks punctual evidence as late, and three mistakes in rules
- Class: W
- State: fixed
- Found by: the review of assumptions
- Test: `crates/hmesh-proto/src/tests/arrivals.rs`: `a_contribution_that_a_resumed_feed_repeats_is_not_late`
- Rerun: `rule_scope` failed before and passes now; the feed has no real-process check
- Cost: a contribution that is really late has an unknown delay if a scan brings it and the feed had newer events before it resumed

The empty value, the missing `group-by` and the filter's `logsource` are in T58.

A ring owner records only late arrivals. A feed that resumes repeats what followed its last checkpoint, and a repeat that came over a
minute after its event was recorded as that event's arrival. The alert then showed it as late.

A feed now remembers the newest event that it had delivered when it subscribed again. A scanned fact that is no newer has an unknown delay,
unless its first arrival has a record.
