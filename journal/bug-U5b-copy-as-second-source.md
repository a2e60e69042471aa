# U5: a copy can pass for a second source
- Class: W
- State: partly fixed
- Found by: a model that read the refused work
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `an_upload_that_lacks_the_originals_of_one_host_raises_no_alert_ashore`, `an_upload_that_lacks_originals_without_a_host_raises_no_alert_ashore`; expected to fail: `a_side_of_a_cut_takes_no_copy_for_a_second_source`
- Rerun: see T76 and T77
- Cost: see T76 and T77
- Remaining: live copies of events that name no host, a host whose collectors are in two sites or on two sides of a cut, and copies that are over 1 s apart (P1)

This file covers only the copies. [T76](bug-T76-interrupted-backlog.md) and [T77](bug-T77-redundant-pair-race.md) reproduced it, and have
the fixes. No score is inflated in these cases; only the second source is false.

A decider cannot know that an unreachable node has no copy. Waiting for that node would break the promise that a side of a cut detects by
itself, so some such alerts are unavoidable while events without two hosts may be two sources.

In detail: one side of a cut has A with events 1 and 2, and B with event 3. In one execution, C on the other side has all three, and P1's definition forbids
an alert. In another, C has none, and P2 and P3 need one during the cut. The side receives the same inputs in both.
