# T725: a score that an archive answers can omit the event that the asking node has just acknowledged
- Class: P
- State: fixed
- Found by: a checker of requests, once, 0.5 s after the acknowledgement; reproduced in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_score_that_an_archive_answers_includes_the_last_event_of_the_asking_node`
- Cost: a forwarded query waits until the archive has the last entries of the asker, and is refused after 3 s

The node sends the query straight to an archive, while the event travels along the tree. The score is too low for that time, never too high, and alerts are not affected.

An attempt flushed the node's tree links before it forwarded the query. The test still failed.
An exact fix needs a new message that names the node's last position, and an archive that holds the query until it has that. It was not built.

## Release 0.3

A node that forwards a lookup to an archive names the last entry of each of its open evidence logs, and the archive starts the lookup once it holds them. This covers `/v1/entity` too, which had the same gap.

The test had never run past its first event. Its 20 events of 1 MiB each exceeded the node's budget, so they now take 1 KiB.
