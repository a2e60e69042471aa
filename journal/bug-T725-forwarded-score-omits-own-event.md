# T725: a score that an archive answers can omit the event that the asking node has just acknowledged
- Class: P
- State: open
- Found by: a checker of requests, once, 0.5 s after the acknowledgement; reproduced in the protocol's harness
- Test: expected to fail: `crates/hmesh-proto/src/tests/archives.rs`: `a_score_that_an_archive_answers_includes_the_last_event_of_the_asking_node`
- Rerun: only that test. In the harness the event was missing for up to 20 ms
- Cost: none
- Remaining: at a node whose floor is inside the rule's window, its own events appear in `/v1/score` only when they have reached an archive, like those of other nodes

The node sends the query straight to an archive, while the event travels along the tree. The score is too low for that time, never too high, and alerts are not affected.

An attempt flushed the node's tree links before it forwarded the query. The test still failed.
An exact fix needs a new message that names the node's last position, and an archive that holds the query until it has that. It was not built.
