# T682: the input of `10.0.0.1` reads `10.0.0.2.1`, the rotation of another log
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_log_that_is_named_by_address_has_no_rotation_of_an_absent_log`; `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `the_log_of_another_input_and_its_rotations_are_no_rotations_of_this_one`
- Cost: `w.3.1` is no longer a rotation of `w.1`. Such a file is read only if it continues the one that the node had open

A number is no longer taken for an extension. A name also belongs to the input with the most specific pattern for it, so `a.log` does not read `a_100234.1.log` beside an input for `a_100234.log`.

## Before 0.3

`.1` was taken for an extension, so `10.0.0.2.1` had the form of `a.2.log`. Its lines counted twice if the two inputs had different zones. The name is now left to `10.0.0.2` if that file exists.

Otherwise it is still read. A logger that puts the number before the last dot gives this name to a rotation of `10.0.0.1`, and the directory is the same in both cases.
