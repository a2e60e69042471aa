# V35: revoking a lost console at its replacement undoes its blocks and unblocks
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `tests/system/control.rs`: `a_console_is_not_revoked_at_a_server_that_may_lack_its_commands`
- Cost: revoking a console at a cut-off server needs `--force`

The replacement had an empty disk and had reached no peer, so the revocation retained none of the console's commands. A replacement from a backup lost the commands since the backup.

Consoles have signed commands since 0.3.2, but the guards of `hmesh revoke` applied only to operators.

They now apply to both. A console's revocation that keeps its history also needs a connected server.
