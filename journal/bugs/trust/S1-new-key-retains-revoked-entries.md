# S1: a new key on the same disk makes valid what the former key signed after its revocation
- Class: W
- State: fixed
- Found by: the simulator, `loaded` seed 0
- Test: `crates/hmesh-proto/src/tests/renewal.rs`: `a_new_key_on_the_same_disk_retains_nothing_that_the_former_signed_after_its_revocation`
- Cost: entries from before the revocation that no peer had received stay void

A revoked node kept running and logged events. It was enrolled again under its name, and kept its data directory. Those events then raised verified alerts, against P7.

A revoked node stores its revocation, but not its site's answers. At the start with the new key it found a revocation that nobody had answered, and retained all that it held.

A node then gave no answer to a stored revocation that named itself. [V33](V33-revoked-key-new-name.md) replaced that test with one by key.
