# T32: a port that is retired during an outage never delivers its alerts and evidence
- Class: L
- State: fixed
- Found by: the ring tester, a model
- Test: `crates/hmesh-proto/src/tests/settlement.rs`: `a_port_that_is_retired_while_cut_off_delivers_its_alerts_and_evidence`
- Rerun: `retired_site` failed before (0 of 20, twice) and passes now
- Cost: none known

Nobody dials a retired site, and an open site never uploaded its own logs. A retired site now uploads to its mirrors, as one behind a
firewall does (`require_upload` in `fleet/mirror.rs`).
