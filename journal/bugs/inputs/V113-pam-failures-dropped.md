# V113: PAM's failures are dropped although no line of the service replaces them
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `pams_line_counts_with_its_user_whatever_the_node_has_read_of_the_service`
- Cost: as for [V112](V112-spray-of-pam-service.md)

The same cause as V112. After one SMTP login, 8 IMAP failures counted 0 if Dovecot's log was not collected. Concurrent SMTP failures were one event, and a connection's attempts all had its last user.

PAM's line counts again ([pam-and-service-lines.md](../../design/pam-and-service-lines.md)).
