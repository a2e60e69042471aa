# T680: a renamed log that still grows is closed after a pause of 5 minutes
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_renamed_file_that_has_grown_during_a_pause_stays_open`
- Rerun: `growing_rotation_closed` failed for the tester and passes now
- Cost: none known

The file was judged idle before its growth was noticed. Its length is now checked first.
