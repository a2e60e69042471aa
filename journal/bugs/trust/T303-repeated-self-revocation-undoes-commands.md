# T303: repeating an operator's self-revocation on a cut-off vessel undoes its commands
- Class: S, L
- State: limit
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/parts/control.rs`: `a_self_revocation_that_is_repeated_with_a_shorter_list_keeps_only_that`; `tests/system/rule_changes.rs`: `a_cut_off_server_takes_stamped_rules_and_needs_force_for_commands_that_it_cannot_check`
- Cost: at a cut-off server, the first self-revocation or `--void-history` of an operator from a machine needs `--force`
- Remaining: with `--force`, the revocation undoes the commands that its server lacks

The two histories: the owner retains a pack and later, on board, does not; or a thief retains its own pack and the owner does not. The records are equal, so the shorter list holds.
`hmesh revoke` now refuses to sign such a list at a cut-off server, unless it has the files of an earlier revocation or `--force`.

## Up to release 0.2.3

A key that revokes itself keeps only what all its revocations retain, and another operator's revocation replaces its own. The cut-off vessel knew none of the commands, so the second record retained nothing.

`hmesh revoke` now remembers what it retained of an operator, and retains that again. The records and their precedence are unchanged, so 0.2.0 nodes agree.

The rest has no fix in the records. An owner who retains a pack and then, on board, does not, signs the same bytes as a thief who retains its own pack and an owner who does not
(`a_key_that_revokes_itself_cannot_retain_more_later_in_any_order`). The signer chooses the dates. The pack must stay in the first case, and go in the second.

Nor can the command tell. A machine without the files, at a server without the pack, has the same inputs whether or not the pack and a first revocation exist ashore. It cannot name a record that it has never seen.
Retaining every unseen command would keep a thief's, and refusing would leave a cut-off vessel with no way to revoke a stolen operator key.
