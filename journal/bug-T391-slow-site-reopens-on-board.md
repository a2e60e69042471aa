# T391: a rule change reopens closed incidents on the nodes of a site whose clocks are over a minute slow
- Class: W
- State: open
- Found by: a tester of the fixes, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/rule_changes.rs`: `an_alert_of_earlier_events_is_retroactive_at_a_site_whose_clocks_are_slow`
- Rerun: not rerun; its check is `slow_site_on_board`
- Cost: none
- Remaining: that site's own nodes list the earlier episodes of a changed rule without `retroactive`, and reopen their closed incidents. For the console, see [T430](bug-T430-slow-peers-outvote-the-console.md)

A regression of [T300](bug-T300-future-dated-pack-suppresses-alerts.md)'s fix, which stays because its bug was worse: live alerts reopened nothing. To a node whose peers
share its slow clock, the pack looks dated ahead.

The median of the peers' clocks ([T390](bug-T390-console-clock-ahead-suppresses-alerts.md)) does not help, because most of a node's peers are in its own site. The confirmed time
cannot either, since it never exceeds the node's clock. A fix needs other sites' clocks to spread inside a site, which is a wire change and was not tried.
