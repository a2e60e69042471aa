# T667: after a publication, a flood of one entity hides the by-node episodes of others
- Class: L
- State: fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_new_rule_takes_a_node_for_flooded_only_with_its_own_entities`
- Rerun: none
- Cost: one round trip to the flooded node before the verdict

A flood entry now only says whom to [ask](../../design/asking-for-copies.md), so an inherited one hides nothing.

## Up to release 0.2.3

A pass over the withheld logs appends all that it publishes to the flood log. A decider takes each such entry for a flood of every key that it derives, so the origin counts as
holding every event of that host, although it has only two of the user.

**Failed attempt.** The pass appended to the evidence log what its thinner admits as unflooded, as live input does. The expected-failure test then got its alert. But
`the_first_withheld_events_of_an_entity_cover_the_rest_of_a_long_pass` got a false alert, even with the 30 s wait of T666: the first flood entry of a key is what tells a decider that the unread
part of the logs may hold the originals of another collector's copies. A decider of 0.2.2 has no such wait. The attempt was dropped, since it trades a missed alert for a false one.

When a pass publishes an event, it does not know whether the unread logs have more of that key. Holding the event back until it knows removes the same signal, and a signed flood entry cannot be
taken back. So a fix first needs the report of a pass's end that T666 lacks, on every decider. It would also send a pass's output at the priority of live evidence.
Entries that were in the flood log before the publication would still count as floods of a new rule's keys, because an entry does not say which of its keys were flooded. That takes a new format.
