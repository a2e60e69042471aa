# T770: a new rule derives copies from a time whose withheld originals stay unpublished
- Class: W
- State: limit
- Found by: a model that read the code for T666; shown in the harness only
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_copy_of_a_deleted_withheld_event_is_no_second_source_of_a_new_rule`; `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_deleted_flood_hides_no_late_episode_of_another_key`
- Rerun: none
- Cost: one stored time on each node that has deleted a withheld log
- Remaining: an episode by node alone is missed if one of its nodes has deleted withheld events of that time, and either was flooded with that key or the events precede the rule. If that node has no event in the witness, the copies still alert

Two histories leave the same disks. In both, node A withheld a flood and deleted it for lack of room, and node B has an event of that time.

1. A's flood had that event, so A is the single source.
2. It did not, so there is an episode.

A's answer to a [request for copies](../../design/asking-for-copies.md) now says until when it has deleted. The decider then takes the first history and raises no alert, because P1 outranks P6.
A pass no longer limits the answer, so a decider that derives further back than the pass gets the copies too.

## Up to release 0.2.3

Deciders derive a new rule from one horizon before the *window* of its publication. An origin thinned only those logs again that were closed within one horizon of the *publication*.
For a flood between these two times, a second collector's copies had no original and no flood entry, and raised a false `retroactive` alert.

The pass now starts at the same time as the derivation.
