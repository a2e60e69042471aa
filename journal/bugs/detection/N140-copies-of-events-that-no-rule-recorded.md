# N140: copies of events that their first node did not record are a second source
- Class: W
- State: open
- Found by: the simulator, `simulate large --seed 2005 --entity 864`, with and without leaves
- Test: none but that seed
- Cost: none
- Remaining: one false alert by node in a seed that no longer reproduces. Its cause is unknown

One host's stream reaches node A while the pack has no rule for it, so A acknowledges those events and records nothing. The rule returns. Node B then gets the same stream late, and records its first events.
They and A's later events are two sources by node, although A has acknowledged all of them. The cause is inferred from the seed's log of actions, and was not confirmed by a reduced scenario.

That history is no bug. The acknowledging node's pack fixes what an event matched, so A's first events are no evidence, and A has not acknowledged all of the evidence.
A keeps no trace of them, so no node can tell this history from one in which A never got them, and that one requires the alert. Treating the times without the rule as a gap would lose it.

But that history does not explain the seed. The oracle also ignores a copy whose node's pack lacked the rule (`Event::build_delivery`, `Oracle::add_delivery`), so it would accept such an alert.
Either A had the rule and the decider missed its copies, or the simulator recorded the wrong pack for that submission. The seed passes on a6be4b9f and on two builds shortly before it, so this is not traced.
