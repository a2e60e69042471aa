# T302: after the upgrade, alerts under a pack that 0.1 had superseded stay unverified
- Class: W
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/parts/control.rs`: `the_first_start_after_an_upgrade_learns_the_rules_of_superseded_packs`
- Rerun: `upgrade_missed_pack` failed for the tester and passes now
- Cost: the first start after an upgrade from 0.1 or 0.2.0 compiles every stored pack

A start compiled only the latest pack, and took the other packs' digests from a state value. Release 0.1 had stored only those of verdict version 1, and the upgraded vessel signed version 2.

A start that finds no `first-start` state now compiles all valid packs.
