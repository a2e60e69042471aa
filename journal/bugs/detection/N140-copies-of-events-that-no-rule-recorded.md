# N140: copies of events that their first node did not record are a second source
- Class: W
- State: fixed
- Found by: the simulator, `simulate large --seed 2005 --entity 864`, with and without leaves
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `events_that_a_node_did_not_record_make_no_stream_ordered`
- Cost: none

One host's stream reaches node A while the pack has no rule for it, so A acknowledges those events and records nothing. The rule returns. Node B then gets the same stream late, and records its first events.
They and A's later events are two sources by node, although A has acknowledged all of them. The cause is inferred from the seed's log of actions, and was not confirmed by a reduced scenario.

That history is no bug. The acknowledging node's pack fixes what an event matched, so A's first events are no evidence, and A has not acknowledged all of the evidence.
A keeps no trace of them, so no node can tell this history from one in which A never got them, and that one requires the alert. Treating the times without the rule as a gap would lose it.

The simulator's check was wrong. It lets no copy be too recent for a decider to know if two nodes got one stream in the same order, and it built those streams from all acknowledged events. So it took
this history for an ordered stream, and blamed the decider for a copy that B got after the decision. It now builds them from the recorded events, as the oracle does.

Seed 20078 of [N242](N242-failing-seeds-of-0.3.3.md) has this history: the refuting copy was sent 1.3 s after the decision. It fails with the former check, and passes with this one on the same protocol. The first seed no longer reproduces, so its cause is inferred.
