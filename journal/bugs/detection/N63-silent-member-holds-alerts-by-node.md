# N63: a member that answers probes but no request holds alerts by node back
- Class: P
- State: open
- Found by: reading the code
- Test: none for the missing report. `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_node_with_missing_entries_is_awaited_until_it_answers_or_is_unreachable` shows the wait
- Cost: none, since nothing has changed
- Remaining: the wait has no limit, and only a debug log line names the member

A decider [awaits the copies](../../design/awaiting-copies.md) of every reachable node that may have some, because a timeout caused false alerts. A stuck or compromised member therefore delays
those episodes until it is stopped or revoked. That should be a problem in `hmesh status` and on the console, and is not.
