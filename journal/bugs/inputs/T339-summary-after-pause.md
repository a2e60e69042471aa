# T339: a node that resumes from a pause counts a repeat summary beside its site's full copies
- Class: W
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-proto/src/tests/flood_summaries.rs`: `a_repeat_summary_that_a_cut_off_node_acknowledged_counts_once_after_the_heal`; `crates/hmesh-proto/src/tests/tree.rs`: `a_paused_node_is_resuming_until_it_has_the_evidence_of_its_site`
- Cost: with the default, a batch with a summary waits 3 to 10 s after a pause

A repeat that its node could not match is marked, and the decider pairs it with the full copies, whenever those arrive. An input that declares `repeat_summaries` needs nothing of its site, and does not wait ([T88](T88-repeat-summary-beside-full-copy.md)).

## Before 0.3

The node matches a summary with its own index, and logs the result for good. After a pause it read its inputs before it had caught up.

A batch with a summary now waits 3 s from the end of the pause, in which closed links are replaced, and then until the subscriptions and the index have caught up.
The limit is 10 s. Plain syslog does not wait, since it has no acknowledgement and the wait could lose lines.

During a cut the copies cannot be known before the acknowledgement. That is the order of arrival that [T88](T88-repeat-summary-beside-full-copy.md) left open.
