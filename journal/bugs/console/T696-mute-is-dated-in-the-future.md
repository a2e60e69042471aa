# T696: a mute has no effect if its incident was annotated while a console's clock was ahead
- Class: W
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_mute_and_its_end_apply_at_once_after_an_annotation_from_a_fast_clock`
- Rerun: `mute_after_fast_clock` failed for the tester and passes now
- Cost: such a mute has one more field, `since`. Earlier releases ignore it, and start the mute at its `time`

An annotation is dated after its incident's latest one, so that it overrides what its user could see. That date was also the start of a mute, so after an annotation from a fast clock,
a mute or its end did not apply until then.

If the date is over a second ahead of the server's clock, the annotation now records the clock as `since`, and the mute starts there. `time` still orders the annotations.
