# J1: a node trusts its own wrong clock after 24 hours
- Class: L
- State: fixed
- Found by: a reading of the journal, by a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_cut_off_vessel_whose_clocks_are_a_month_ahead_keeps_its_evidence`
- Rerun: as T25
- Cost: as T25

The cause and the fix are those of T25. A clock that no other site confirms is now trusted only after a whole retention period of running
time, by when everything stored before its last step has expired anyway.
