# V114: a mail host's failures count twice at a second node
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `pams_line_counts_with_its_user_whatever_the_node_has_read_of_the_service`; expected failure: `a_services_line_that_is_sent_again_after_a_restart_does_not_count`
- Cost: as for [V112](V112-spray-of-pam-service.md)
- Remaining: as in 0.3.3, a service's line counts again if it is sent again without PAM's after a restart. Two nodes can still choose different lines for an address and user whose login only one has seen directly after a PAM failure

The same cause as V112: by what each had read before, one node counted PAM's line and the other the service's.

Both now count PAM's ([pam-and-service-lines.md](../../design/pam-and-service-lines.md)).
