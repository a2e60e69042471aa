# T391: a rule change reopens closed incidents on the nodes of a site whose clocks are over a minute slow
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `an_alert_of_earlier_events_is_retroactive_at_a_site_whose_clocks_are_slow`
- Rerun: `slow_site_on_board` failed for the tester and passes now
- Cost: see [T300](T300-future-dated-pack-suppresses-alerts.md)

To a node whose peers share its slow clock, the pack looked dated ahead, so no alert was `retroactive`. The node now converts the sender's time of the publication
to its own clock. [T430](T430-slow-peers-outvote-the-console.md) has the criterion.
