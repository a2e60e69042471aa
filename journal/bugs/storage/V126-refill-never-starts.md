# V126: an emptied vessel got no refill in two simulated runs
- Class: L
- State: open
- Found by: the simulator, during the work on 0.3.4
- Test: none that fails. `crates/hmesh-sim/tests/simulation/promises.rs`: `a_refill_ends_although_a_revocation_on_board_voids_what_the_mirror_has_offered` showed it, and passes now
- Cost: none, since nothing has changed
- Remaining: a vessel that has lost its disks may never get its earlier evidence back

The test failed twice on one build: there was no refill, and the score was 0 at the end. After unrelated changes it passed with 120 timings, which is no fix.

The cause is not traced. A guess: a mirror drops `refill_request` when its outbound state is replaced, and the gateway never asks again.
