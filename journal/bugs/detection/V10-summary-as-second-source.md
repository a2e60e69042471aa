# V10: a repeat summary passes for a second source
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/other_identities.rs`: `a_run_is_no_second_source_beside_its_other_form_in_another_site`, `an_alert_is_marked_if_an_absent_node_has_its_run_in_the_other_form`
- Cost: about 60 bytes for each mark in a request. A holder reads the key's horizon once more if its rule has marks in that time

One collector had all nine events of a host. Two collectors of another port got copies, five of them as a summary. A request for copies named events only by time and fingerprint, which differ for a repeat. So did the console's check.

The request now carries the witness's marks, to every holder and member that it asks. Each also tests its own marks against the events, for the case that it has the summary. Lines that a parser has dated take the same path. [Aliases and marks](../../design/aliases-and-marks.md) has the design.
