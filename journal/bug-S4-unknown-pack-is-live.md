# S4: an episode from before a new rule is not retroactive if its events' pack is still in transit
- Class: W
- State: fixed
- Found by: the simulator, in 1 of 1,100 seeds

A cut-off vessel got one pack, and acknowledged events under it. The shore then published another, with a new rule. After the heal the ring owner had the facts before it had the vessel's pack.
An unknown pack counts as later than all others, so it signed the verdict as live, and the alert went to the outputs.
