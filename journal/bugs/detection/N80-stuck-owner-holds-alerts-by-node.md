# N80: an owner or a holder that answers no request holds alerts by node back
- Class: P
- State: open
- Found by: reading the code
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: the expected failure `a_holder_that_never_answers_is_left_out`
- Cost: none, since nothing has changed
- Remaining: while such a node keeps its link and its role, the episodes with two sources only by node that need its answer wait. `copies_unanswered` names it
- Workaround: restart or revoke the node that `copies_unanswered` names

This remains of [N63](N63-silent-member-holds-alerts-by-node.md). An owner or a holder also answers for copies that are in no backlog, so a timeout would break P1.
Since owners ask every shore site, the stuck holder can be in any of them.
The request should go to the next owner or holder instead. A request also waits without a limit while over 16 members of a site lag.
