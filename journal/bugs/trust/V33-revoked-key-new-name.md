# V33: a new name on a revoked host's disk validates what the revoked key signed since
- Class: S
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/renewal.rs`: `a_new_key_on_the_same_disk_retains_nothing_that_the_former_signed_after_its_revocation`
- Cost: one new state value, `disk-keys`

A revoked node kept logging, and was then enrolled under a new name on its data directory. Its later events raised verified alerts. The same happened if it had never learned of the revocation that its site had answered.

The fix of S1 recognised the former key by the node's id, which is a hash of the name.

A data directory now records the keys that have used it. A node answers the revocation of such a key only if it learns of it while running, as the first of its site. On a disk of an earlier release,
a key that has written nothing takes every stored revocation for that of a former key.
