# K37: one flipped bit in the alert store stops or falsifies alerts
- Class: L
- State: fixed
- Found by: an earlier tester, a model
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_flipped_bit_in_any_file_never_gives_a_wrong_answer`
- Rerun: `stress_alert_store_damage` passes on 0.2
- Cost: none known

Release 0.2 had fixed it: every page and alert has a checksum, and damage starts a repair.
