# V54: Entra sign-ins, and Dovecot failures under another PAM service, count twice
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `the_exports_of_one_sign_in_are_one_event`, `a_line_with_a_new_time_or_identity_records_its_previous_one`; `crates/hmesh-rules/tests/sigma/service_logins.rs`: `a_failure_of_dovecot_counts_once_under_any_pam_service`
- Cost: each matched sign-in carries a mark with its previous identity

Entra exports some sign-ins twice, with another `time`. A parser could not change an object's identity, so they were two events. A parser that dates a line may now set `@id`.
Entra's is the sign-in's id, code and user, since the steps of one sign-in share the id. `event.id` was not used for this: existing parsers may set it to a value that is not unique.
The entry's mark has the identity of 0.3.3, so an export that is sent again after the upgrade counts once.

The mail parsers knew only the PAM service `dovecot`. A PAM line with `tty=dovecot` is now Dovecot's under any service, and one with OpenVPN's tag is OpenVPN's.
