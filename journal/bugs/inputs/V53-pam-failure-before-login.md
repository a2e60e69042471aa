# V53: successful mail logins count as failures
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `a_module_that_fails_before_a_successful_login_is_no_failure`, `a_wrong_password_counts_once_in_any_batching_before_and_after_a_login`, `attempts_that_span_another_clients_first_login_count_once`, `a_login_at_one_service_hides_no_failure_of_another`
- Cost: Dovecot logs no failure for a connection that ends with a login, and only the last user of one that does not. Hosts with PAM now share that limit
- Remaining: after a node's start, a PAM line counts if it arrives in an earlier batch than the first line of that host's service. A service without a parser, behind a module that logs no success (pam_ldap), cannot be told from a wrong password
- Expected failure: `crates/hmesh-rules/tests/sigma/parsers.rs`: `the_first_dovecot_login_after_a_start_is_no_failure`

pam_unix fails before another passdb, pam_ldap or pam_winbind accepts the password. Its line counted in preference to Dovecot's own, so six logins raised `brute_force_then_login`.

The service's line now counts once the node has read one of that host, for Dovecot, Postfix, OpenVPN and Proxmox. pam_winbind excuses pam_unix as pam_sss does. The options are in [pam-and-service-lines.md](../../design/pam-and-service-lines.md).
