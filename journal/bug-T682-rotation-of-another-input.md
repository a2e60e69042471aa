# T682: the input of `10.0.0.1` reads `10.0.0.2.1`, the rotation of another log
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/rotation.rs`: `a_log_whose_name_ends_with_a_number_has_no_rotation_of_another_log`; expected failure: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_that_is_named_by_address_has_no_rotation_of_an_absent_log`
- Rerun: `address_named_rotation` failed for the tester, and `rotation_of_other_input` on 0.2.2. Both pass now
- Cost: such a logger's rotation is not read after an outage if another log has its name without the last number
- Remaining: the other rotation is still read while its own log is absent, as with `nocreate`

`.1` was taken for an extension, so `10.0.0.2.1` had the form of `a.2.log`. Its lines counted twice if the two inputs had different zones. The name is now left to `10.0.0.2` if that file exists.

Otherwise it is still read. A logger that puts the number before the last dot gives this name to a rotation of `10.0.0.1`, and the directory is the same in both cases.
