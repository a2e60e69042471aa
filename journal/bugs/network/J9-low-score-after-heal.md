# J9: `/v1/score` serves a low score while a backlog arrives
- Class: W
- State: fixed
- Found by: reading the guarantees
- Test: `crates/hmesh-proto/src/tests/backlogs.rs`: `no_score_is_served_while_an_announced_backlog_arrives`
- Rerun: the row has no check; the test fails without the change
- Cost: `/v1/score` is unavailable while a backlog of the node's site arrives

After a heal a node stayed ready, and answered from what it held. It now answers 503 while evidence that a neighbour has announced is still arriving.
Until the announcement, which is the first message of the new tree link, it answers as the cut-off node that it still is. So does a node that starts
empty while cut off: P3 lets it count only its own side.

The relay tests polled a score during a repair, and unwrapped it. They now wait for it, and end on the same condition.
