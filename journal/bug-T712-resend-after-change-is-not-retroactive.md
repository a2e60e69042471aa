# T712: events that are sent again after a rule change raise an alert that is not `retroactive`
- Class: W
- State: partly fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `events_that_are_sent_again_after_a_change_raise_no_live_alert`, `an_old_episode_alerts_when_one_of_its_events_first_arrives_after_the_change`, `a_cut_off_site_alerts_on_old_events_whether_they_are_new_or_sent_again`; expected to fail: `old_events_that_are_all_sent_again_to_another_connected_site_raise_no_alert`
- Cost: one more round trip before a ring verdict whose event time precedes the change
- Remaining: if old events are sent again to another site, and that site alone then has an episode of the changed rule, its alert is live. The score is right

The filter reads the packs of all copies of an event, and takes the earliest. See [the scope of a rule change](rule-scope.md).

A site's decider knows only that site's copies. While it is cut off, this is a limit. In one history, the shore acknowledged the events before the change. In the other, nobody did, and the vessel reads a late log.
The vessel has the same inputs in both, and alerts, since the second history needs that.

While it is connected, this is an open bug. It could ask the key's owner for the other copies and then for
their packs. That was not built: the request would delay every alert of a late log, and the ring will stop holding facts.

## Up to release 0.2.3

A copy that is acknowledged under the new pack is a new entry, and starts an evaluation. The witness names one copy of each event, chosen without regard to its pack. If that is the new copy,
the verdict looks like one of events that first arrived after the change, which must not be `retroactive`.

Tried: flagging every alert from over one horizon before the change. That flagged the resend, and also the first arrival of old events, such as a log that is read late. Those alerts would then reopen nothing.

Not tried: making the decider prefer the copy with the earliest pack. Indexes and feeds lack the pack of a fact.
