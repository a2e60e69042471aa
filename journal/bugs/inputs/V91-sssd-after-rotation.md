# V91: after each rotation, successful SSSD logins count as failures
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-event/tests/parsing/history.rs`: `a_directory_account_stays_known_in_the_file_after_a_rotation`
- Cost: none
- Remaining: the same first pair after a node's start, unless the account is in the last MiB of the file
- Expected failure: `crates/hmesh-rules/tests/sigma/parsers.rs`: `the_first_sssd_login_after_a_start_is_no_failure`

Each file had a private set of directory accounts, so the first pair of each account counted again in every new file, if a poll fell between its lines. Files now share that set with the node's other inputs, as they do
[the state of PAM's services](V79-pam-pair-in-two-files.md). Holding back a file's last line would have needed a timeout that covers the slowest directory.
