# V116: after a restart, the replay of auth.log cancels failures that never counted
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `a_summary_after_a_replay_of_pams_file_completes_the_count`
- Cost: as for [V112](V112-spray-of-pam-service.md)

The same cause as V112. PAM's lines were left to the service before the restart, and taken as counted in the replay after it, so Dovecot's `3 attempts` counted 0.

They now count in both ([pam-and-service-lines.md](../../design/pam-and-service-lines.md)).
