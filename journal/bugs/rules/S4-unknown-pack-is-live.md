# S4: an episode from before a new rule is not retroactive if its events' pack is still in transit
- Class: W
- State: fixed
- Found by: the simulator, in 1 of 1,100 seeds
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `a_decider_awaits_the_pack_of_old_events_and_takes_them_for_new_if_it_never_arrives`
- Cost: such a verdict waits up to 15 s for the pack

A cut-off vessel got one pack, and acknowledged events under it. The shore then published another, with a new rule. After the heal the ring owner had the facts before it had the vessel's pack.
An unknown pack counts as later than all others, so it signed the verdict as live, and the alert went to the outputs.

A decider now awaits the pack. No release had this form of the bug.
