# T712: events that are sent again after a rule change raise an alert that is not `retroactive`
- Class: W
- State: open
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: expected to fail: `events_that_are_sent_again_after_a_change_raise_no_live_alert`
- Rerun: reproduced in the protocol's tests only, in three of six combinations of collectors and restarts
- Cost: none
- Remaining: if events from before the look-back meet only the changed rule, and are sent again, their one alert can reopen a closed incident and go to the outputs. The score is right

A copy that is acknowledged under the new pack is a new entry, and starts an evaluation. The witness names one copy of each event, chosen without regard to its pack. If that is the new copy,
the verdict looks like one of events that first arrived after the change, which must not be `retroactive`.

Tried: flagging every alert from over one horizon before the change. That flagged the resend, and also the first arrival of old events, such as a log that is read late. Those alerts would then reopen nothing.

Not tried: making the decider prefer the copy with the earliest pack. Indexes and feeds lack the pack of a fact.
