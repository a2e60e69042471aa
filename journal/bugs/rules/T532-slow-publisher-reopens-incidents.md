# T532: a pack that is published with a slow clock reopens closed incidents
- Class: W
- State: fixed for a publisher whose clock differs from its server's; otherwise a limit
- Found by: an operator tester, a model, with T300
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused`, `no_episode_after_its_date_is_retroactive_if_a_publisher_and_its_server_share_a_slow_clock`
- Cost: a publisher whose clock is over 60 s off cannot publish
- Remaining: if the publisher and its server share a slow clock, the episodes between the date and the publication are not `retroactive`

A server refuses a pack that is dated over 60 s from its clock, and no process corrects a date.

The limit has two histories. In one, the publisher and its server are two hours slow, and an episode from an hour before the publication is old. In the other they are right, all other clocks
are two hours fast, and the same episode is an attack after the publication. Every process has the same inputs in both. The alert is not `retroactive`, because a reopened incident is better than a silent attack.

## Up to release 0.2.3

Earlier episodes followed the pack's date, so they were not `retroactive`. They now are if all their entries precede the pack, and they were decided within a minute of its publication
([T430](T430-slow-peers-outvote-the-console.md)).

The rest has no safe fix. A server sees a date that is three days behind the clocks around it, and later an episode from a cut-off vessel between the two. If the publisher's clock was slow, the episode is
earlier than the change. If those clocks were ahead, it is a live attack during the outage. The server has the same inputs in both executions, and a suppressed attack is worse than a reopened incident.
