# T861: after a corrected clock step ashore, a mirror's copies raise false alerts
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model. Release 0.2.2 has it too
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `copies_that_a_mirror_fetches_again_after_a_clock_step_are_no_second_source`, `copies_that_a_mirror_kept_during_a_clock_step_are_no_second_source`
- Cost: after such a step, or a raise of the period, a mirror's surviving entries of the expired time are no source by node for the ring

Both halves are needed. A step back indexes the survivors again, which restores the originals. The record of survivors now covers mirrored sites too, so that surviving copies lie in one of the ring's [gaps](../../design/gaps.md).

## Until 0.2.3

The mirror deletes the copies, and its index drops the originals that survive in chunks with newer events. It then fetches and indexes only the copies again.

Indexing the survivors again passed this check, but raised false alerts in the opposite case ([T781](T781-clock-step-restores-copies.md)). Extending T602's record to mirrored sites was not tried.
