# V79: a failed mail login counts twice if PAM and the service write to different files
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `a_wrong_password_counts_once_if_pam_and_the_service_write_to_different_files`, `a_restated_failure_that_is_sent_again_does_not_count`
- Cost: an OpenVPN failure has no user if its file is read before PAM's

Each file had a private history, so `mail.log` never knew that `auth.log` had counted the attempt. All inputs of a node now share what they know of PAM and its services, and any line of the service makes it the one that counts
([pam-and-service-lines.md](../../design/pam-and-service-lines.md)).
