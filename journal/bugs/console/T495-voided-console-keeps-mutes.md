# T495: `--void-history` of a console leaves its mutes and closes in force
- Class: S, L
- State: limit
- Found by: a tester, a model
- Test: `crates/hmesh-alerts/src/tests/mesh_view.rs`: `voided_annotations_are_undone_unless_a_valid_entry_repeats_them`, `a_voided_close_no_longer_links_its_alerts_to_its_anchor`, `a_backup_from_before_a_revocation_restores_no_voided_annotation`, `a_restored_console_signs_logged_annotations_again_only_once_it_knows_the_revocations`, `a_restored_console_keeps_an_annotation_that_had_a_valid_signer_too`, and of the limit `an_annotation_without_a_recorded_signer_is_kept_and_shown`; `crates/hmesh-proto/src/tests/networks.rs`: `annotations_are_voided_only_with_their_console_s_history`, `a_wiped_console_lists_the_voided_keys_only_after_it_has_reached_a_peer`
- Rerun: `voided_console_mute` and `voided_mute_in_backup` failed before and pass now. `voided_mute_in_backup:keep_history` and `:all_logs_lost` pass
- Cost: after its start, a console appends annotations to its log only after its first exchange, or after 10 s. One that was logged before waits for a peer without a timeout. `alerts.sqlite` has one more table, which earlier releases ignore
- Remaining: a console whose store was written by 0.2.2 or earlier before the revocation, and whose logs are lost, signs the voided annotations as its own
- Upgrade: upgrade all consoles before you void one. An older console signs voided annotations again at its next start, and those stay. Take a new backup after the upgrade

The `annotations` table records no origin, so a revocation removed nothing. At its next start a valid console found the rows in no valid log, and signed them again.

Voided entries stay in the logs that hold them. The exchange now reads them too, and deletes each annotation that no valid entry repeats. Incidents reopen, and the outputs get
the alerts that were muted. If the revocation is undone, the annotations return. A valid copy wins, because a stolen key could otherwise delete anyone's notes by repeating them.
A revocation that keeps history deletes nothing, so a console that was cut off during a change of its key still signs its annotations with the new one.

No peer sends voided entries to a new disk. So the store also records the keys under which each annotation was logged. If no log holds an annotation, and `--void-history` has revoked
all its signers, the exchange deletes it. A first attempt failed because a restored console signed such annotations before it knew the revocations. They now wait until
the console has compared its control records with a peer's, and has that peer's annotations. Without a peer, nobody could receive them anyway. A new annotation does not wait.

## Limit

An older backup names no signer. In one history a voided console wrote an annotation, and in the other a valid one whose logs are all lost. The restored console has the same store and
gets the same records, but must delete the first and sign the second. It keeps the annotation, and shows it with its user in the incident's history and in `/v1/mutes` for review.
