# U5: a copy can pass for a second source
- Class: W
- State: a limit
- Found by: a model that read the refused work
- Test: `crates/hmesh-proto/src/tests/single_source.rs`: `a_side_of_a_cut_alerts_and_the_alert_is_marked_if_the_absent_node_had_every_event`, `an_alert_is_not_marked_if_the_absent_node_lacked_an_event`, `an_alert_is_not_marked_if_a_later_event_gives_its_episode_two_sources`, `an_alert_is_marked_if_the_absent_node_has_withheld_the_events`
- Cost: the console sends four lookups for each alert without two hosts, and up to four more for each return of a node that was absent at its decision
- Remaining: a side of a cut can alert on one host whose complete stream is on the other side. The alert is marked after the heal, if it is among the console's newest 8,192 without two hosts and no site has over 8,192 facts of its episode. The mark stays if later events give the episode two real sources

The two histories are at the end of this file. hmesh alerts in both, and the console marks the first after the heal ([gaps](../../design/gaps.md)).

## Until 0.2.3

This file covers only the copies. [T76](T76-interrupted-backlog.md) and [T77](T77-redundant-pair-race.md) reproduced it, and have
the fixes. No score is inflated in these cases; only the second source is false.

A decider cannot know that an unreachable node has no copy. Waiting for that node would break the promise that a side of a cut detects by
itself, so some such alerts are unavoidable while events without two hosts may be two sources.

In detail: one side of a cut has A with events 1 and 2, and B with event 3. In one execution, C on the other side has all three, and P1's definition forbids
an alert. In another, C has none, and P2 and P3 need one during the cut. The side receives the same inputs in both.
