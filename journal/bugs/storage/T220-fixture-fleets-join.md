# T220: the two fixture tests can join each other's fleet
- Class: P
- State: fixed
- Found by: CI
- Test: `tests/system/stored_data/mod.rs`: `data_directories_of_format_version_1_open_without_loss`, `data_directories_of_format_version_2_open_without_loss`
- Rerun: both failed together in one of four CI runs
- Cost: none known

One test reported `cloned_key`, and the other had its rule pack. Both fleets have the same keys, and a fixture stores its peer's address from the recording. One fleet had leased that port, so the
other's node dialled it, and they became one fleet. The product behaved correctly.

The tests now hold a lock while their fleets run. Their assertions and limits are unchanged.
