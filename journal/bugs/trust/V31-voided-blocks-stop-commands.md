# V31: voided blocks of over 6 MiB stop every later pack
- Class: S
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/control_transfer.rs`: `voided_blocks_of_over_a_bundle_are_not_sent_and_hold_up_no_pack`, `blocks_that_only_the_receiver_takes_for_obsolete_hold_up_no_pack`, `a_revocation_overtakes_a_large_pack_on_its_way_to_a_vessel`
- Cost: one more round trip when a peer lacks both small and large records

After `--void-history` of an operator with two lists of 260,000 addresses, no pack reached any node, and often no revocation.

A request did not list voided records as held, and the sender omitted only voided packs. So each bundle was full of blocks that the receiver refused, and a bundle that added nothing ended the transfer.

One predicate now selects the records of both the hash and a bundle. A receiver also lists whatever a peer has sent without effect as held, for that link and until the revocations change or a record is deleted.
Revocations and records of up to 8 KiB never share a bundle with a larger record, and are sent ahead of a bundle that is in transfer.
