# V53: successful mail logins count as failures
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `a_module_that_fails_before_a_successful_login_is_no_failure`, `a_wrong_password_counts_once_in_any_batching_before_and_after_a_login`, `attempts_that_span_another_clients_first_login_count_once`, `a_login_at_one_service_hides_no_failure_of_another`, `guesses_in_a_connection_that_ends_with_a_login_all_count`
- Cost: a wrong password within 4 s before the same client's login looks the same. That client's later failures then count by the service's line
- Remaining: after a node's start, the first PAM line of each address and user counts if it arrives in an earlier batch than the login. Proxmox's logins name no address, and excuse nothing. A service without a parser, behind a module that logs no success (pam_ldap), cannot be told from a wrong password
- Expected failure: `crates/hmesh-rules/tests/sigma/parsers.rs`: `the_first_dovecot_login_after_a_start_is_no_failure`

pam_unix fails before another passdb, pam_ldap or pam_winbind accepts the password. Its line counted in preference to Dovecot's own, so six logins raised `brute_force_then_login`.

A login at Dovecot, Postfix or OpenVPN that directly follows PAM's failure now excuses that failure, and the later ones of the same host, address and user. pam_winbind excuses pam_unix as pam_sss does. The options are in [pam-and-service-lines.md](../../design/pam-and-service-lines.md).
