# T167: a console confirms its own site's wrong clock
- Class: L
- State: fixed
- Found by: the tester of the ring and role fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_console_does_not_confirm_the_clock_of_its_own_site`
- Rerun: `console_in_port_site` failed before and passes now
- Cost: a fleet of one site, console included, expires data only after a node has run for a whole retention period

T25's fix took every console for a second site. One that is enrolled in a port shares that port's time server, so a wrong clock there deleted the evidence. A console now belongs to the site in its certificate.
