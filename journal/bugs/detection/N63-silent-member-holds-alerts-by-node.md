# N63: a member that answers probes but no request holds alerts by node back
- Class: P
- State: partly fixed
- Found by: reading the code
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_node_with_missing_entries_that_never_answers_times_out_and_is_reported`, `a_node_that_keeps_extending_its_answer_does_not_time_out`; `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_flooded_vessel_that_never_answers_delays_a_decision_by_one_wait`
- Cost: the copy of a node that has answered nothing for 30 s can count as a second source, as the guarantees permit
- Remaining: those 30 s follow the 30 s of an announced backlog. A stuck owner or holder is named, but [not left out](N80-stuck-owner-holds-alerts-by-node.md)
- Workaround: restart or revoke the node that `copies_unanswered` names

A decider awaited every reachable node without a limit, because a timeout had caused false alerts. Now a node that has sent neither an answer nor an extension for 30 s is left out, and named in the problem `copies_unanswered`. [Awaiting copies](../../design/awaiting-copies.md#confirmation-instead-of-silence) has the reasons.
