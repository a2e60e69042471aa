# T604: small nodes with a floor in the future decide no episode without hosts when cut off from the archives
- Class: P
- State: open
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_cut_off_side_with_future_floors_detects_an_attack_without_hosts` (expected failure)
- Rerun: `future_floor_misses_attacks` failed for the tester, and was not run again
- Cost: none
- Remaining: after events that are dated ahead have filled small nodes, a side with only such nodes decides no episode without two hosts. The archives decide them after the heal

The fix of T450 lets a full node move its floor past events that are dated ahead. Such a node deletes its peers' current evidence too, so
`may_have_deleted_copies` leaves every witness without two hosts to the archives. Before that fix the node refused events.

The alert is late and not lost: in `future_floors_cause_no_false_alert_and_the_archives_decide_after_the_heal` it comes within 30 s of the heal.

Three fixes were tried in the harness, and each caused a worse bug.

- Skipping the guard under a future floor raised a false alert for copies in that test, and still missed the attack.
- Lowering the floor once the disk is nearly empty found the attack, but brought back T450: the node refilled and refused events.
- Lowering it only while no archive is reachable found the attack too, but raised a false alert in
  `a_cut_off_side_with_future_floors_takes_no_copy_of_an_archive_s_event_for_a_second_source`. The side took its history for complete without the archives.

Not tried: lowering the floor at the cut, and taking the history for complete only from that moment on.
