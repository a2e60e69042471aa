# T781: after a corrected clock step, a mirror's surviving copies raise false alerts
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model. A regression of [T694](T694-events-after-clock-correction.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `copies_that_a_mirror_kept_during_a_clock_step_are_no_second_source`
- Rerun: `clock_step_mirror_copies` failed for the tester and passes now, as does `clock_step_without_restart`
- Cost: the entries that the wrong time expired do not count again, even where they are still on disk, as in 0.2.2

T694's first fix indexed the older entries again. A mirror had deleted a vessel's originals under the wrong time, and kept partial copies that shared chunks with newer events. They passed for two sources at 32 of 32 addresses.

A step back now indexes no old entry again.
