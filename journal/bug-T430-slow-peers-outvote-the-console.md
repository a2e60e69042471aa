# T430: a rule change reopens closed incidents at the console if most of its peers' clocks are slow
- Class: W
- State: open
- Found by: the tester of the final fixes, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/rule_changes.rs`: `an_alert_of_earlier_events_is_retroactive_although_most_of_the_consoles_peers_are_slow`
- Rerun: `slow_port_reopens` failed for the tester; nothing changed
- Cost: none
- Remaining: if the decider and at least half of the console's peers are over a minute slow, earlier episodes of a changed rule are not `retroactive`. They reopen incidents and go to the outputs

A regression against 0.2.0, from the fix of [T390](bug-T390-console-clock-ahead-suppresses-alerts.md), which lets the median of the peers' clocks overrule the console's.
That fix stays, because its bug was worse: live alerts went to no output.

Not tried: one vote for each site, and none for the decider's. With a single shore site, that would still not tell whose clock is wrong.
