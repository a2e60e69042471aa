# T196: after the upgrade, verdicts that 0.1 served under an outer sum are dropped as false
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/version_1/mod.rs`: `a_verdict_counts_nested_matches_as_its_release_did`
- Rerun: `upgrade_nested` failed for the tester and passes now
- Cost: any node can sign a version 1 verdict, and so have 0.1's way of counting applied to real, signed evidence

A regression of T57's fix, which changed what an outer rule counts of an inner one. Verdicts of 0.1 were checked by the new definition,
so the console and `hmesh verify` refused them.

The rule of a version 1 verdict is now compiled to count as 0.1 did: every match of an inner group counts in a sum, and a match takes no
event from another ordered step. A score that this does not reach is still refused, as is the same claim in a version 2 verdict.
