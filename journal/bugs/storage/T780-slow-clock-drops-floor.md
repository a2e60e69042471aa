# T780: a small node whose clock steps back exceeds its budget, and refuses events
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model. A regression of [T721](T721-floor-of-a-wrong-clock.md)'s fix that no release had
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_clock_that_steps_back_does_not_lower_the_floor`
- Rerun: `slow_clock_drops_floor` failed for the tester and passes now
- Cost: T721 is open again

With its clock three days slow for 20 s, a node of 16 MiB took its floor for one of a fast clock, and dropped it. It fetched twice its budget, and refused 99 of the next 100 events.

T721's fix is undone. That bug only makes a node depend on the archives.

The check still failed after that, because a node that runs short of space under the slow clock replaced its floor with a lower one, as in 0.2.2. A lack of space now only raises the floor.
