# T494: after `retention_days` is lowered and raised again, stored evidence counts 0
- Class: L, W
- State: fixed
- Found by: an operator tester of 0.2.1, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `stored_evidence_counts_again_after_a_restart_with_a_longer_retention_period`
- Rerun: `retention_raised_again` failed for the tester and passes now
- Cost: an index's checkpoint has version 3, which adds the period. Version 2 is still read, and 0.2.1 rebuilds an index of version 3
- Upgrade: if you lowered `retention_days` and raised it again before this release, old scores may stay too low until that evidence expires

An index drops the facts that have expired, while their entries stay until a whole segment has. With a longer period they count again, but
a node indexed them again only if the period grew while it ran ([T251](bug-T251-longer-retention-not-applied.md)). The setting changes at a restart.

The checkpoint now records the period, and an index that opens under a longer one restores those facts. That also covers a mirror's index that opens later.
