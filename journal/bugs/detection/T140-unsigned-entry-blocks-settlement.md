# T140: a departed vessel's unsigned entry stops all settlement
- Class: P
- State: fixed
- Found by: a lead of the ring tester, a model; shown in the protocol harness only
- Test: `crates/hmesh-proto/src/tests/settlement.rs`: `an_unsigned_entry_of_a_departed_vessel_holds_up_no_settlement`
- Rerun: it has no check
- Cost: none known

A gateway defers heads. If the link failed after an entry that completed an episode and before its head, the owners' candidate could not be
proven. Its partition was never confirmed, so no site settled until the vessel returned, and every new owner loaded ever more.

Such a candidate no longer counts as undecided if all that it lacks is outside the feed's signed coverage. Those entries are unsettled, so
the episode is evaluated when their head arrives.
