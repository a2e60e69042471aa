# T180: repeating a revocation of release 0.1 voids the history that it kept
- Class: L
- State: fixed
- Found by: a tester of this round's fixes, a model
- Test: `crates/hmesh-proto/src/tests/parts/control.rs`: `repeating_a_revocation_of_release_0_1_keeps_what_it_retained_in_any_order`
- Rerun: `repeated_revocation_after_upgrade` failed for the tester and passes now
- Cost: none known

A record of 0.1 was only an upper bound. After a second revocation at a server without the key's logs, the key kept the intersection of the two, which was almost nothing.

A record of 0.1 now also counts in the union, so the key keeps exactly what 0.1 kept. It stays an upper bound, because it may stand for `--void-history`.
