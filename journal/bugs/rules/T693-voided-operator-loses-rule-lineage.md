# T693: after `--void-history` of an operator, publishing the same rules again loses open episodes and repeats alerts
- Class: L
- State: fixed
- Found by: an operator tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/identity.rs`: `a_pack_that_is_published_again_after_a_voided_rename_keeps_its_evidence`
- Cost: none

The renames no longer exist only in the voided packs: the directory that the valid operator publishes has them. See [rule identity](../../design/rule-identity.md).

## Up to release 0.2.3

Evidence and alert ids hash a rule's original name, which only the lineage of the voided packs records. The next publication continues the last valid pack, so a renamed rule is a new one.

Tried: the new pack inherits the renames of voided packs, as it does those that a cut-off server had missed. The episode then alerted. But no peer sends a voided pack, so a node with an empty disk
compiled another rule version than the others. Such nodes derive different facts, and refuse each other's settlement rounds.

Not tried: letting `rules publish` continue the voided lineage, so that the valid operator signs it. A thief can write any lineage, and a server cannot tell that pack from the honest operator's,
since one key signed both. A forged rename would then make every rule lose its earlier events after the revocation, also in fleets that are unaffected today.
