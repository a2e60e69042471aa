# N30: a copy is a second source while replication lags
- Class: W
- State: fixed
- Found by: a run of 6,000 nodes on saturated machines, which raised 23 false alerts
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_node_whose_evidence_has_reached_no_other_is_asked`, `a_decision_waits_while_more_nodes_lag_than_can_be_asked`, `a_slow_answer_is_awaited_after_the_timeout_of_the_backlog`, `a_connected_node_is_asked_for_the_originals_that_replication_has_not_delivered`; `crates/hmesh-sim/tests/simulation/promises.rs`: `replication_that_lags_makes_no_copy_a_second_source`
- Rerun: none; that run was not repeated
- Cost: about 12 bytes a log in each probe. Each witness by node costs a round of pings and up to 16 requests in each asked site

Node A acknowledged all 4 to 11 events of one host, and node B of the same site got a copy of the first. A member decided 45 to 213 s later, with both as sources.
So it had A's later entries and lacked the first.

## Cause

A new subscription sends the last chunk of each log first, and live entries overtake those that have overflowed into the backlog. A decider knew of the missing entries only from their announcement, and that [gap](../../design/gaps.md) ends in two ways although A is alive:

- after 30 s, because a peer can feign it ([K52](K52-feigned-backlog-and-signed-copies.md));
- when the backlog has stalled for 30 s, or has stalled while A misses its probes. The announcement is then discarded, and a later witness does not wait at all.

The request for copies then asked only flooded nodes. Both ways come from reading. The scripted tests show the false alert with a chunk that never arrives; the run's data does not say which way each of its alerts took.

## Fix

[Awaiting copies](../../design/awaiting-copies.md) has it. The rest of this file describes the first attempt.

## Release 0.3.0

The coverage itself shows a missing range that precedes held entries, with or without an announcement. A holder of its own site [asks](../../design/asking-for-copies.md) each node of the witness that has such a range, as it asks a flooded one.
The answer bypasses the backlog, and its proof refutes the witness. A range is ignored if it has expired, or if the chunk after it is over 10 s older than the witness, so that old deletions cause no requests.

The wait for that answer has its own 30 s. With one timer, the backlog would have used it up, and a saturated node would get a single request of about 2 s.

The first version still failed, at the ring. The refuting copy enters the holder's index but not its logs, so the holder answered the ring at once with a proof that lacked it. It now asks the origin for such an entry too.

One case is open. With events that name no host and answers that are lost for 50 s, the site's deciders wait, but a ring owner gets a complete answer without copies and decides.
Making the holder's answer required did not fix that, and was removed. The cause is not known. By reading, the ring leaves events of one named host to their connected shore site.

| option | objection |
| --- | --- |
| a gap without a timeout while the range is missing | a compromised relay could delay an honest node's episodes without bound, and true alerts would wait for minutes of backlog |
| a longer timeout | the lag has no bound |
| ask every node of every witness by node | each such alert would dial its nodes, and wait for one that has just died |

Witnesses by host send no such request, and a node that fails its probes is not asked. Three more tests in the same file check these two cases and the bound.
