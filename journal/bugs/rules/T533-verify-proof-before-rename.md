# T533: the published pack does not verify a proof from before a rename
- Class: W
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `the_published_pack_verifies_a_proof_from_before_its_renames`
- Rerun: reproduced in the protocol's tests only
- Cost: none known

`hmesh verify` compared a proof's rule with the pack's under their names, so a rename invalidated the earlier proofs although no episode changes. It now applies the renames that the pack's lineage records.
A proof under another definition or title, or under an earlier name of a rule that lists hundreds of rules, needs the rules that were in use, as documented. [T73](../detection/T73-verify-after-rename.md) covers rule directories.
