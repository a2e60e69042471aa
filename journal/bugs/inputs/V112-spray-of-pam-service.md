# V112: a password spray against a service with PAM does not alert
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `pams_line_counts_with_its_user_whatever_the_node_has_read_of_the_service`
- Cost: [V53](V53-pam-failure-before-login.md) and [V79](V79-pam-pair-in-two-files.md) are only partly fixed

A regression of their first fix, never released. Once a node had read a line of the service, that line counted in place of PAM's. Only PAM's says whether the account exists, so 2 of 8 attempts matched `account_failure`.

PAM's line counts again ([pam-and-service-lines.md](../../design/pam-and-service-lines.md)).
