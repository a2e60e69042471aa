# T430: a rule change reopens closed incidents at the console if most of its peers' clocks are slow
- Class: W
- State: fixed
- Found by: the tester of the final fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `an_alert_of_earlier_events_is_retroactive_although_most_of_the_consoles_peers_are_slow`, `an_episode_just_before_a_change_is_retroactive_although_its_site_s_clocks_are_slow`
- Rerun: `slow_port_reopens` failed for the tester and passes now. `console_clock_ahead`, `slow_site_reopens` and `future_change_time` still pass
- Cost: see [T300](T300-future-dated-pack-suppresses-alerts.md)

A regression against 0.2.0, from the fix of [T390](T390-console-clock-ahead-suppresses-alerts.md). T300, T350, T390, T391 and this bug had one cause: when an alert was listed, clocks voted on whether
the date of the change was wrong, and a date that lost made no alert `retroactive`.

Order now comes first. An entry names the pack under which it was acknowledged, so an alert with an entry from a pack that has the change is live, whatever any clock says.
If all its entries precede the pack, a clock is needed only to tell an earlier episode from one at a site that was cut off. For that, a date that differs from the clocks is replaced
by the time of the publication, and no longer discarded. A decision within a minute of that time cannot concern a later outage, so it is retroactive by order alone.

The median stays for two purposes: a server that shares the publisher's clock dates the publication with it, and a server that has not learned the time decides as 0.2.1 did.
