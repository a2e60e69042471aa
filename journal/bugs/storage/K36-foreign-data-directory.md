# K36: a process applies the data directory of another fleet
- Class: S
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `tests/system/node/data_directory.rs`: `credentials_of_another_fleet_do_not_open_a_data_directory`, `a_data_directory_that_release_0_1_wrote_for_another_fleet_is_refused`
- Rerun: `promise_foreign_data` passes on 0.2
- Cost: none known

Stored records were trusted without a check of their fleet. Release 0.2 refuses to start on another fleet's directory, also on one that 0.1 wrote.
