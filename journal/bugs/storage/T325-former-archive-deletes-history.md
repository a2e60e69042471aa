# T325: former archives delete the history while their successors still copy it
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `former_archives_keep_the_history_until_their_successors_have_it`
- Rerun: reproduced in the protocol harness only
- Cost: one more state value, `history-handoff`. A former archive or server frees its disk later
- Upgrade: a 0.2.0 node still deletes after two minutes

A node kept its history for 120 s after it had lost its role. With all five archives replaced and a copy that took longer, no node had the old evidence of a dead origin afterwards.

A node that has had such a role, or has known no archive, now raises its floor only after it has sent a ready archive what that lacks, and has no backlog under way to any other node of its site. It stores
that obligation, so a restart keeps it. A shortage of disk space still raises the floor at once. The manual's limit of two budget changes at a time stays: a successor asks only the current archives
whether its history is complete.
