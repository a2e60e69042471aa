# T532: a pack that is published with a slow clock reopens closed incidents
- Class: W
- State: partly fixed
- Found by: an operator tester, a model, with T300
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `an_alert_of_earlier_events_is_retroactive_under_a_pack_from_a_clock_that_is_slow`; expected to fail: `an_earlier_episode_of_a_cut_off_vessel_is_retroactive_under_a_pack_from_a_clock_that_is_slow`
- Rerun: `past_change_time` failed before and passes now
- Cost: none known
- Remaining: episodes between the wrong date and the publication reopen incidents if they are decided over a minute after it, as at a site that was cut off. If the accepting server shared the slow clock, they do so on all other servers

Earlier episodes followed the pack's date, so they were not `retroactive`. They now are if all their entries precede the pack, and they were decided within a minute of its publication
([T430](bug-T430-slow-peers-outvote-the-console.md)).

The rest has no safe fix. A server sees a date that is three days behind the clocks around it, and later an episode from a cut-off vessel between the two. If the publisher's clock was slow, the episode is
earlier than the change. If those clocks were ahead, it is a live attack during the outage. The server has the same inputs in both executions, and a suppressed attack is worse than a reopened incident.
