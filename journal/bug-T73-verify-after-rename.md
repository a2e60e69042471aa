# T73, T100: `hmesh verify` refuses the proofs of a renamed rule
- Class: W
- State: partly fixed
- Found by: the core and operator testers, models
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `a_rule_directory_verifies_a_proof_under_original_names_that_select_no_other_rule`, `a_rule_directory_verifies_a_proof_under_a_large_rule_that_alone_was_renamed`; `src/commands/verify.rs`: `a_published_pack_is_read_with_its_original_names`; expected to fail: `a_rule_directory_verifies_a_proof_under_a_renamed_large_rule`
- Rerun: `verify_renamed` failed for the tester and passes now
- Cost: `hmesh verify` takes a proof's former names as given, unless one belongs to a detection rule of the directory
- Remaining: with a rule directory, a proof is still refused if a listed rule was renamed and either its former name was reused or the correlation lists hundreds of rules. The published pack, from `GET /v1/control/rules`, verifies both

A verdict's rule has the original names, which only the published lineage records, so it differed from the operator's directory.

The comparison now ignores original names. One that belongs to another detection rule of the directory is not ignored, because a false
verdict could then count that rule's events.

A large rule's summary has the correlation's own original name, which is now tried too. `--rules` also takes the published pack, which has all original names.

With only a directory, the rest has no fix. A proof whose listed rule has another rule's name as its original name is genuine in a fleet that reused the name, and false in one that did not; the directory is the same.
A summary has only a hash of the rule with its listed rules' original names. Telling it from the hash of a forged rule with a lower weight means inverting BLAKE3.
