# T70: a cut-off site deletes withheld events that a later pack needs
- Class: L
- State: partly fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_pack_that_arrives_after_a_long_outage_gets_the_withheld_events_since_its_publication`, `a_late_pack_gets_the_withheld_events_of_a_node_that_has_used_half_of_its_budget`; expected to fail: `a_late_pack_gets_the_withheld_events_of_a_node_whose_budget_is_nearly_used`
- Rerun: `withheld_deleted` failed for the tester and passes now
- Cost: a flooded node keeps its withheld events for the retention period too, within 75% of its disk budget
- Remaining: a node that has used 75% of its disk budget still deletes withheld events after the longest timespan, so that a flood cannot make it refuse events

A closed withheld log was deleted after the longest timespan of the rules in use, although a cut-off node cannot know the pack in force.
The deletion also ran when a pack arrived, before the logs that it needs were marked.

A closed log now stays for the retention period as well, and nothing is deleted between a pack's arrival and its pass. The test of the
deletion was replaced with one that checks both deadlines.

The limit was half of the budget in 0.2.0. It is now just below the 77 to 80% at which a node gives up its peers' evidence; an archive refuses events
at 90%. The test of the deletion moved with it.

Some limit is unavoidable. A pack that a cut-off node has not seen may have any threshold, so its episodes can depend on the time of any withheld event.
A flood can have more possible sets of times than the disk has states. Two such floods then leave the same disk, and some pack needs an alert
for only one of them. The alternative is to refuse events, which loses other attacks' syslog.
