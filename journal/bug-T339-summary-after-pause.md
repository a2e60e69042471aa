# T339: a node that resumes from a pause counts a repeat summary beside its site's full copies
- Class: W
- State: partly fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-proto/src/tests/tree.rs`: `a_paused_node_is_resuming_until_it_has_the_evidence_of_its_site`, `frequent_short_pauses_start_one_resumption` (they cover the condition; only the rerun covers the input's wait); expected to fail: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `full_copies_add_nothing_to_an_earlier_repeat_summary`
- Rerun: `summary_after_restart` failed for the tester and passes now
- Cost: after a pause, a batch with a summary and the later ones of its input wait 3 to 10 s. A file that is truncated in that time is as exposed as during the pause. Each batch is searched once for `message repeated`
- Remaining: the repeats count twice during a cut inside the site, if the summary comes by plain syslog, or if catching up takes over 10 s. So they can after a pause of under 1 s, or of under 5 s within a minute of another. Release 0.2.0 always counted them twice

The node matches a summary with its own index, and logs the result for good. After a pause it read its inputs before it had caught up.

A batch with a summary now waits 3 s from the end of the pause, in which closed links are replaced, and then until the subscriptions and the index have caught up.
The limit is 10 s. Plain syslog does not wait, since it has no acknowledgement and the wait could lose lines.

During a cut the copies cannot be known before the acknowledgement. That is the order of arrival that [T88](bug-T88-repeat-summary-beside-full-copy.md) leaves open.
