# V79: a failed mail login counts twice if PAM and the service write to different files
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/service_logins.rs`: `a_wrong_password_counts_once_if_pam_and_the_service_write_to_different_files`, `a_restated_failure_that_is_sent_again_does_not_count`; expected failure: `a_wrong_password_counts_once_if_the_services_file_is_read_first`
- Cost: none
- Remaining: an attempt counts twice, as in 0.3.3, if the service's line is read before PAM's. PAM writes about 2 s earlier, so that takes a backlog or a late shipper

Each file had a private history, so `mail.log` never knew that `auth.log` had counted the attempt. All inputs of a node now share what they know of PAM and its services, and the service's line counts only the attempts that PAM's lines have not
([pam-and-service-lines.md](../../design/pam-and-service-lines.md)).
