# T712: events that are sent again after a rule change raise an alert that is not `retroactive`
- Class: W
- State: fixed while the sites are connected; otherwise a limit
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes/scope.rs`: `events_that_are_sent_again_after_a_change_raise_no_live_alert`, `an_old_episode_alerts_when_one_of_its_events_first_arrives_after_the_change`, `a_cut_off_site_alerts_on_old_events_whether_they_are_new_or_sent_again`, `old_events_that_are_all_sent_again_to_another_connected_site_raise_no_alert`
- Cost: one more round trip before a verdict whose event time precedes the change, if the ring decides it or if only its packs put it in scope. Where the answer rules the episode out, each node of the site asks in its turn
- Remaining: a site that is cut off from the first copies, or gets no answer in 2.25 s, raises a live alert. The score is right

The filter reads the packs of all copies of an event, and takes the earliest. See [the scope of a rule change](../../design/rule-scope.md).

A site's decider knows only that site's copies. While it is cut off, this is a limit. In one history, the shore acknowledged the events before the change. In the other, nobody did, and the vessel reads a late log.
The vessel has the same inputs in both, and alerts, since the second history needs that.

While it is connected, the decider asks. It classifies the episode with its own entries' packs and without them. If the results differ, it sends a request for copies through the key's owner, which for
events before a rule change already asks every site. It then classifies again with the copies' packs. The request does not depend on what the ring has loaded.

Leaving such episodes to the ring was rejected: an episode that the ring rules out has no verdict, so the site could not tell that from a failure.

## Up to release 0.2.3

A copy that is acknowledged under the new pack is a new entry, and starts an evaluation. The witness names one copy of each event, chosen without regard to its pack. If that is the new copy,
the verdict looks like one of events that first arrived after the change, which must not be `retroactive`.

Tried: flagging every alert from over one horizon before the change. That flagged the resend, and also the first arrival of old events, such as a log that is read late. Those alerts would then reopen nothing.

Not tried: making the decider prefer the copy with the earliest pack. Indexes and feeds lack the pack of a fact.
