# N18: a pack that is too large passes the checks, and commands panic on a closed pipe
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `tests/system/rules_commands.rs`: `check_refuses_a_pack_that_is_too_large_to_publish`, `a_closed_pipe_changes_no_exit_code`
- Cost: none

Only the server checked the size. `rules check`, `--dry-run` and `rules publish` now measure the encoded command, with its generated file. `rules check` has no server, so it cannot count the earlier versions.

`println!` panics if the reader has gone. Both crates that print now use the macros of `anstream`, which ignore that error. Restoring the default action of `SIGPIPE` was rejected: it would kill
`rules publish` between its report and the publication, and `hmesh verify … | head -1` would lose its exit code.
