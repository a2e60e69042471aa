# S6: a refill awaits void entries, and the vessel serves no scores
- Class: P
- State: partly fixed
- Found by: the simulator, in 1 of 2,000 seeds
- Test: `crates/hmesh-sim/tests/promises.rs`: `a_refill_ends_although_a_revocation_on_board_voids_what_the_mirror_has_offered`
- Cost: none known
- Remaining: the seed that found it (1034) still fails, and has no test. Probably its mirror learns of the revocation after its offer and sends nothing, so the gateway refuses nothing

A mirror offered an emptied gateway the log of a node whose revocation it did not know yet. In the test the gateway knows it, and refuses the entries. It then held no certificate of that log, so it could not tell
that they were revoked, and awaited them. `/v1/score` answered 503 until the run ended.

The gateway now withdraws the refused positions from the refill, as it does expired ones. The first guess, that a mirror offers entries which it knows to be void, was wrong: leaving those out changed nothing.
