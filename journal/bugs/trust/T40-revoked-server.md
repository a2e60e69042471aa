# T40: a revoked server confirms commands that never leave it
- Class: S
- State: limit
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_revoked_server_refuses_commands`, `a_server_that_was_revoked_while_cut_off_never_reports_a_peer_with_its_command`
- Cost: a command waits for up to 5 s until a peer has it
- Remaining: such a command never spreads. The command prints that it is stored only at this server

The two histories: a cut-off server has been revoked, or it has not. Its state and inputs are equal, and in the second it must accept the command.
So the command line now waits until a peer holds the same records, and otherwise prints "stored here only".

## Up to release 0.2.3

The server checked the operator's key, and not its own. It now refuses every command while its certificate is revoked or expired.

Two other commands could not take effect, and now fail: `hmesh retire` of a certificate that is no node's, and `--keep-history-of` with one that is no site authority's.

The rest has no fix. The server cannot refuse: while it is cut off, it has the same state and inputs whether or not it has been revoked, and a valid one must accept commands. Its peers cannot fetch the
command after the heal either. They receive the same bytes if a thief, who has taken the machine together with an operator key that nobody has missed, submitted it there. That is the case for which a
server is revoked, and its revocation must deny the thief a way in (`a_revoked_peer_can_deliver_only_a_valid_revocation_of_the_operator_that_revoked_it`). If the server reaches any peer that is cut off with it, that peer delivers the command.
