# N140: copies of events that their first node did not record are a second source
- Class: W
- State: open
- Found by: the simulator, `simulate large --seed 2005 --entity 864`, with and without leaves
- Test: none but that seed
- Cost: none
- Remaining: all of it

One host's stream reaches node A while the pack has no rule for it, so A acknowledges those events and records nothing. The rule returns. Node B then gets the same stream late, and records its first events.
They and A's later events are two sources by node, although A has acknowledged all of them. The cause is inferred from the seed's log of actions, and was not confirmed by a reduced scenario.

No node can know this, because A has kept no trace of the events. A fix would treat the times at which a witness's node ran a pack without the rule as a gap.
