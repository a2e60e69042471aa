# T73, T100: `hmesh verify` refuses the proofs of a renamed rule
- Class: W
- State: fixed
- Found by: the core and operator testers, models
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `a_stamped_directory_verifies_a_proof_under_a_renamed_large_rule`; `crates/hmesh-proto/src/tests/rule_changes/identity.rs`: `an_exported_proof_has_a_pack_that_verifies_it_until_its_operator_is_voided`
- Cost: an exported proof includes its signed pack

A rule directory now has the original names, as `hmesh-id`, and an exported proof needs no directory. See [rule identity](../../design/rule-identity.md).

## Up to release 0.2.3

A verdict's rule has the original names, which only the published lineage records, so it differed from the operator's directory.

The comparison now ignores original names. One that belongs to another detection rule of the directory is not ignored, because a false
verdict could then count that rule's events.

A large rule's summary has the correlation's own original name, which is now tried too. `--rules` also takes the published pack, which has all original names.

With only a directory, the rest has no fix. A proof whose listed rule has another rule's name as its original name is genuine in a fleet that reused the name, and false in one that did not; the directory is the same.
A summary has only a hash of the rule with its listed rules' original names. Telling it from the hash of a forged rule with a lower weight means inverting BLAKE3.
