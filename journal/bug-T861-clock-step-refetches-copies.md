# T861: after a corrected clock step ashore, a mirror's copies raise false alerts
- Class: W
- State: open
- Found by: a tester of the fixes, a model. Release 0.2.2 has it too
- Test: expected to fail: `crates/hmesh-proto/src/tests/expiry.rs`: `copies_that_a_mirror_fetches_again_after_a_clock_step_are_no_second_source`
- Rerun: `clock_step_refetches_copies` failed for the tester
- Cost: none
- Remaining: if two clocks ashore are far enough ahead to expire a vessel's events, and are corrected, partial copies of events without a host can alert

The mirror deletes the copies, and its index drops the originals that survive in chunks with newer events. It then fetches and indexes only the copies again.

Indexing the survivors again passed this check, but raised false alerts in the opposite case ([T781](bug-T781-clock-step-restores-copies.md)). Extending T602's record to mirrored sites was not tried.
