# Lead: a UDP output tries only the first address of its host
- Class: L
- State: fixed
- Found by: reading the code, a model
- Test: `crates/hmesh-output/src/udp.rs`: `an_address_that_reports_an_error_hides_no_other`; `crates/hmesh-output/src/syslog.rs`: `an_address_that_does_not_answer_hides_no_other`
- Rerun: no check on real processes
- Cost: none known

With a name that resolves to `::1` and `127.0.0.1`, and a receiver on the second only, a `syslog+udp` output never delivered. It now tries each address until one reports no error.

Over TCP, a first address that did not answer used up the whole timeout. Each address now has its own.
