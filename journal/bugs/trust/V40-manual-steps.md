# V40: five steps of the manual do not work as printed
- Class: P
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-credentials/tests/enrolment.rs`: `an_enrolment_with_a_restored_authority_keeps_a_renewed_certificate`; `tests/operations/run`
- Cost: none
- Remaining: in one run each, three port nodes with a route were listed as `no_route`, and a port whose provider blocked UDP delivered no alert. Neither was reproduced

- `ca enrol` with an authority from a backup replaced a renewed certificate with the older one. It now keeps the later one.
- The manual renewed nodes with their site authority, whose certificates already expire with it. It now renews them by file.
- The manual revoked `site-ca-*.pem`, which fails once a site has had two authorities. It now names one by its key.
