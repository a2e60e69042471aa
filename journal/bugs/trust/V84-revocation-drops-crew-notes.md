# V84: a revocation ashore discards a cut-off crew's notes and mutes
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_cut_off_vessel_retains_the_annotations_of_its_revoked_node`
- Cost: none

A vessel's node could retain only logs whose scope was its site, and a response log has another scope. So its answer to the revocation kept the evidence, but not the annotations.

The site of the revoked key may now retain its response logs too.
