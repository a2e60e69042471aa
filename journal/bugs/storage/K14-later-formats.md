# K14: records of a later format are quarantined or skipped
- Class: L
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-proto/src/tests/later_release.rs`: `a_verdict_of_a_later_version_is_kept_and_neither_quarantined_nor_recorded_as_delivered`; `crates/hmesh-proto/src/tests/version_1/mod.rs`: `a_stored_revocation_applies_with_its_retained_positions`, `stored_state_is_read`
- Rerun: no check exists. The tests pass
- Cost: none known

In release 0.2 a verdict of a later version is stored and relayed, but neither quarantined nor recorded as delivered, and a console checks it again at each start.
State values and control records keep 0.1's version bytes, so both are read. A value that cannot be read is logged and counted as `state_unreadable`.
