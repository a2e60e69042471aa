# T70: a cut-off site deletes withheld events that a later pack needs
- Class: L
- State: limit
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_node_whose_budget_is_nearly_used_reports_the_deleted_events_that_a_late_pack_needs`, `a_pack_that_arrives_after_a_long_outage_gets_the_withheld_events_since_its_publication`
- Rerun: none
- Cost: a flooded node keeps its withheld events for the retention period, within 75% of its disk budget
- Remaining: above that share it deletes them after the longest timespan, and a later pack can miss an episode. A larger budget avoids it

Two histories leave the same disk. In both, a cut-off node has room for only one of two floods, and keeps the first.

1. The pack that arrives later needs the first flood.
2. It needs the second.

The node cannot know which until the pack arrives. It deletes, and if a new rule then needs that time it reports `withheld_deleted` for a day, on the fleet page.

## Up to release 0.2.3

A closed withheld log was deleted after the longest timespan of the rules in use, although a cut-off node cannot know the pack in force.
The deletion also ran when a pack arrived, before the logs that it needs were marked.

A closed log now stays for the retention period as well, and nothing is deleted between a pack's arrival and its pass. The test of the
deletion was replaced with one that checks both deadlines.

The limit was half of the budget in 0.2.0. It is now just below the 77 to 80% at which a node gives up its peers' evidence; an archive refuses events
at 90%. The test of the deletion moved with it.

Some limit is unavoidable. A pack that a cut-off node has not seen may have any threshold, so its episodes can depend on the time of any withheld event.
A flood can have more possible sets of times than the disk has states. Two such floods then leave the same disk, and some pack needs an alert
for only one of them. The alternative is to refuse events, which loses other attacks' syslog.
