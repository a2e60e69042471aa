# T250: a vessel that loses its disks loses what it uploaded in the last 9 s
- Class: L
- State: a limit
- Found by: a tester of the fixes, a model, as an unconfirmed lead: 8 of 40 episodes
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `entries_whose_head_was_lost_with_the_vessel_prove_no_alert`, `evidence_survives_its_vessel_after_five_seconds_of_contact_with_the_shore`
- Cost: as in 0.2
- Remaining: entries of the last 5 s, or 9 s on a congested or slow link, may be ashore without a head. If the vessel then loses all its disks, they raise no alert. `mesh.uplink_signature_interval_ms = 0` avoids that

A mirror has received an unsigned entry, or has invented it. The bytes are the same, so the entry proves nothing.

## Until 0.2.3

A gateway deferred the head of an open chunk for 8 s. After the loss of every disk on board, nobody could sign the entries that the mirrors held.

An uplink without a backlog or congestion now sends the head after half of that time. So P4's 5 s also hold for the loss of a whole vessel.
`mesh.uplink_signature_interval_ms = 0` sends every entry with its head, which is five times its size.

Nothing can repair such entries afterwards. A mirror that holds an unsigned entry of the origin and one that has invented it present the same bytes, and the origin no
longer knows which it wrote. Accepting or signing them would let any mirror speak for a vessel's nodes (P7).

The test of a new gateway's heads now doubles the interval, to keep its unsigned entries. Its assertions are unchanged.
