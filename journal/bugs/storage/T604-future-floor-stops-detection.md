# T604: small nodes with a floor in the future decide no episode without hosts when cut off from the archives
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_cut_off_side_with_future_floors_detects_an_attack_without_hosts`, `future_floors_cause_no_false_alert_and_the_archives_decide_after_the_heal`, `a_cut_off_side_with_future_floors_takes_no_copy_of_an_archive_s_event_for_a_second_source`
- Cost: such a node fetches its side's recent evidence once for each cut
- Remaining: events from over 30 s before the node noticed the cut wait for the archives. So does everything if the side's evidence fills the disk again

The option that had not been tried works. While no archive is in reach, a floor in the future drops to a minute before the present, and the history counts as complete from 30 s before it. If the disk fills again, the former floor returns for the rest of the cut.

## Until 0.2.3

The fix of T450 lets a full node move its floor past events that are dated ahead. Such a node deletes its peers' current evidence too, so
`may_have_deleted_copies` leaves every witness without two hosts to the archives. Before that fix the node refused events.

The alert is late and not lost: in `future_floors_cause_no_false_alert_and_the_archives_decide_after_the_heal` it comes within 30 s of the heal.

Three fixes were tried in the harness, and each caused a worse bug.

- Skipping the guard under a future floor raised a false alert for copies in that test, and still missed the attack.
- Lowering the floor once the disk is nearly empty found the attack, but brought back T450: the node refilled and refused events.
- Lowering it only while no archive is reachable found the attack too, but raised a false alert in
  `a_cut_off_side_with_future_floors_takes_no_copy_of_an_archive_s_event_for_a_second_source`. The side took its history for complete without the archives.

Not tried: lowering the floor at the cut, and taking the history for complete only from that moment on.
