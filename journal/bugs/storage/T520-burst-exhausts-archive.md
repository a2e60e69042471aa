# T520: a burst takes an archive past 100% of its budget, so that it refuses the backlog of a vessel
- Class: P
- State: fixed
- Found by: a developer who traced `early_expiry`, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_burst_of_events_leaves_a_full_archive_room_for_the_backlog_of_a_vessel`
- Rerun: reproduced in the protocol harness only. The two-minute form of `early_expiry` passes
- Cost: one more listing of the storage's directory for each 80 contributions per MiB of the budget

An archive stops accepting events at 90%, and keeps the rest for other sites. It measured its disk once a second, in which a burst can fill that rest of a small budget.
It now also measures after submissions that can have taken 1%.

A node that exceeds its budget for another reason, such as foreign files or a lowered budget, loses no episode. Shore sites with room take over:
`shore_sites_with_room_decide_the_episodes_of_one_that_exceeds_its_budget`. If no shore node has room, the vessel keeps its evidence as in an outage, and the episodes are decided once one has:
`a_shore_that_exceeds_every_budget_decides_the_refused_evidence_once_it_has_room`. Both tests pass on 0.2.1 too. That wait remains, with `/readyz` at 503 and `disk_full` on the console, because storing the
evidence would either exceed the budget or delete acknowledged data.
