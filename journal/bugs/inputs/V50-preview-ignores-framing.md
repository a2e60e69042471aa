# V50: one web request makes a node ignore another host's failed logins
- Class: S
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/node/record_paths.rs`: `a_line_inside_a_framed_record_changes_no_history`, `a_blocked_line_changes_no_history`, `a_directory_login_in_a_json_array_is_no_failure`
- Cost: a batch with a PAM failure of another service than sshd is parsed twice. Other batches are searched once, and no longer twice

nginx sends an error entry as one syslog message, with a client's newlines. A request with an imitated `pam_sss` line made the node discard another host's Dovecot failures, or block its `auth.log`.
And successful SSSD logins in a JSON array counted as failures.

Whether a PAM failure counts depends on a later line, so a batch is previewed. The preview split the batch's buffer at newlines, whatever its framing, parsed the pieces that had a marker, and wrote to the history
that all network inputs share. It also skipped the line that blocks a source, so a line after an nginx entry was previewed although it was never read.

The preview is now a second parser, which gets every record through the batch's own framing. It starts with a copy of the blocked sources, and shares only the sets that a later record may fill for an earlier one.
Everything else that it learns is dropped with it.
