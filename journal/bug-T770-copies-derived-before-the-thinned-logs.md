# T770: a new rule derives copies from a time whose withheld originals stay unpublished
- Class: W
- State: partly fixed
- Found by: a model that read the code for T666; shown in the harness only
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_pass_reads_the_withheld_events_of_all_the_time_that_a_new_rule_derives`; expected to fail: `a_copy_of_a_deleted_withheld_event_is_no_second_source_of_a_new_rule`
- Rerun: none; it has no check
- Cost: after a rule change, an origin reads up to one more timespan of withheld logs, before the newer ones. That can double a pass
- Remaining: a false `retroactive` alert from such copies if the origin has deleted the withheld log, at three quarters of its disk budget. By the code, also if a decider derives further back, as with an empty disk, a rebuilt index or a correlation that lists another rule

Deciders derive a new rule from one horizon before the *window* of its publication. An origin thinned only those logs again that were closed within one horizon of the *publication*.
For a flood between these two times, a second collector's copies had no original and no flood entry, and raised a false `retroactive` alert.

The pass now starts at the same time as the derivation.
