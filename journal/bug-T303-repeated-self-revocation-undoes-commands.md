# T303: repeating an operator's self-revocation on a cut-off vessel undoes its commands
- Class: S, L
- State: partly fixed
- Found by: an operator tester, a model
- Test: `src/commands/retained_commands.rs`: `a_repeat_retains_the_first_revocation_s_commands_from_either_directory`; expected to fail: `crates/hmesh-proto/src/tests/parts/control.rs`: `a_self_revocation_that_is_repeated_without_its_first_list_keeps_the_pack`
- Rerun: `repeated_self_revocation` and `:self_other` failed for the tester and pass now
- Cost: `hmesh revoke` of an operator writes `.retained-KEY.json` beside the certificate and in the signer's directory
- Remaining: a repeat from a machine that has neither file undoes the commands that its server lacks, if the first revocation was the key's own. With `--void-history` that holds for any signer, and for the key's revocations of others ([T490](bug-T490-repeated-void-readmits-keys.md))

A key that revokes itself keeps only what all its revocations retain, and another operator's revocation replaces its own. The cut-off vessel knew none of the commands, so the second record retained nothing.

`hmesh revoke` now remembers what it retained of an operator, and retains that again. The records and their precedence are unchanged, so 0.2.0 nodes agree.

The rest has no fix in the records. An owner who retains a pack and then, on board, does not, signs the same bytes as a thief who retains its own pack and an owner who does not
(`a_key_that_revokes_itself_cannot_retain_more_later_in_any_order`). The signer chooses the dates. The pack must stay in the first case, and go in the second.

Nor can the command tell. A machine without the files, at a server without the pack, has the same inputs whether or not the pack and a first revocation exist ashore. It cannot name a record that it has never seen.
Retaining every unseen command would keep a thief's, and refusing would leave a cut-off vessel with no way to revoke a stolen operator key.
