# T495: `--void-history` of a console leaves its mutes and closes in force
- Class: S, L
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-alerts/src/tests/mesh_view.rs`: `voided_annotations_are_undone_unless_a_valid_entry_repeats_them`, `a_voided_close_no_longer_links_its_alerts_to_its_anchor`, and the expected failure `a_backup_from_before_a_revocation_restores_no_voided_annotation`; `crates/hmesh-proto/src/tests/networks.rs`: `annotations_are_voided_only_with_their_console_s_history`
- Rerun: `voided_console_mute` failed before and passes now. The protocol's test fails if no revocation voids annotations, and if every one does
- Cost: after its start, a console appends annotations to its log only after its first exchange, or after 10 s. No format change
- Remaining: a console whose store is from before the revocation, and whose logs are lost, signs the voided annotations as its own
- Upgrade: upgrade all consoles before you void one. An older console signs voided annotations again at its next start, and those stay

The `annotations` table records no origin, so a revocation removed nothing. At its next start a valid console found the rows in no valid log, and signed them again.

Voided entries stay in the logs that hold them. The exchange now reads them too, and deletes each annotation that no valid entry repeats. Incidents reopen, and the outputs get
the alerts that were muted. If the revocation is undone, the annotations return. A valid copy wins, because a stolen key could otherwise delete anyone's notes by repeating them.
A revocation that keeps history deletes nothing, so a console that was cut off during a change of its key still signs its annotations with the new one.

No peer sends voided entries to a new disk, and a backup names no signer. So a restored console cannot tell a voided annotation from a valid one whose logs are all lost, which it must sign again.

Attempt, not merged: a table recorded the certificates under which each annotation was logged, and the exchange deleted an unlogged annotation whose signers were all void. With a stub mesh that already
knew the revocation, the expected failure above passed. A second test, in which the restored console did not know it yet, failed: the console signed the annotations as its own, and a valid copy wins from then on.
Nothing orders a console's first append after its receipt of the revocations, and it appends after 10 s without a peer. The attempt also does nothing for existing backups, which name no signer.
It was not run on real processes. Not tried, for lack of time: delaying the append of other consoles' annotations until the console has the fleet's control records.
