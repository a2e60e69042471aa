# V34: after a mutual revocation, the stolen key stays valid on a vessel
- Class: S
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/control_transfer.rs`: `a_mutual_revocation_revokes_both_keys_whatever_their_number_of_commands`
- Cost: a revoked operator key can store 16 MiB of revocations on each node instead of 2 MiB, through a compromised peer

The owner revoked the stolen key ashore, and the thief revoked the owner's on board. With a few hundred earlier commands of either, the vessel refused the owner's revocation.

A revocation by a revoked signer was admitted under the limits of a node's records: 8 KiB, and 256 voided records of any kind.

Only voided revocations count now, by their bytes. Beyond that total, a revocation of a key that has itself revoked a key is still admitted, because it may close a cycle.
