# S6: a refill awaits void entries, and the vessel serves no scores
- Class: P
- State: fixed
- Found by: the simulator, in 1 of 2,000 seeds
- Test: `crates/hmesh-sim/tests/simulation/promises.rs`: `a_refill_ends_although_a_revocation_on_board_voids_what_the_mirror_has_offered`, `an_interrupted_refill_ends_although_its_mirror_has_since_learned_of_a_revocation`
- Cost: none known

A mirror offered an emptied gateway the log of a node whose revocation it did not know yet. In the test the gateway knows it, and refuses the entries. It then held no certificate of that log, so it could not tell
that they were revoked, and awaited them. `/v1/score` answered 503 until the run ended.

The gateway now withdraws the refused positions from the refill, as it does expired ones. The first guess, that a mirror offers entries which it knows to be void, was wrong: leaving those out changed nothing.

That left seed 1034 failing. The guess was that its mirror had sent nothing. A trace showed that it had sent everything, but only the first piece of a log carries the certificate, so the gateway refused
the others as unknown and not as revoked. It now withdraws the whole revoked part of the log. A mirror also names the requested positions that it knows to be revoked, for a refill that was interrupted.
