# N1: a flood without host names alerts when it is replayed to a second node
- Class: W
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `copies_of_withheld_events_are_no_second_source`
- Rerun: both hostless cases of `flood_sources` pass
- Cost: one round trip to the flooded node before the verdict

Two nodes that get the same 600 events in different batches release different ones, so each seemed to have events that the other lacked. The decider now [asks the flooded nodes](../../design/asking-for-copies.md).
