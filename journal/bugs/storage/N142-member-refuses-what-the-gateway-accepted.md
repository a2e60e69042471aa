# N142: a refill does not end on a member that has refused what the gateway accepted
- Class: P
- State: fixed
- Found by: the simulator, when leaves shifted its timeline
- Test: `crates/hmesh-sim/tests/simulation/promises.rs`: `a_refill_ends_although_a_revocation_on_board_voids_what_the_mirror_has_offered`
- Cost: none

A revocation reached one member milliseconds before the refilled entries of the revoked node, and the gateway just after them. The member refused them and kept no certificate. The gateway had refused nothing, so it withdrew
nothing, and the member served no scores. A node now stops awaiting what it has refused itself.
