# T42: an expired site authority issues an expired certificate
- Class: P
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-credentials/tests/enrolment.rs`: `an_expired_site_authority_issues_nothing_and_changes_no_file`
- Rerun: `expired_site_authority` failed before and passes now
- Cost: none known

A certificate expires with its issuer, and nothing compared that time with the clock. `ca enrol` and `ca renew` now fail before they write a file.
