# V15: a late event outside an old episode raises it, and a restart changes the result
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `a_late_event_raises_an_old_episode_only_if_it_is_in_its_timespan`
- Cost: one more evaluation of the key's facts for each version of the rule, for an episode from before its last change

An old episode that only a lowered threshold has raises no alert, unless one of its events is new. The filter took any new event in the window or in the horizon before it. A running watch need not have loaded such an event, but a reload has it, so the results differed.

An event now counts only if it is in the horizon of a time at which the rule is met. The bound holds after such an event, so every watch has its site.
