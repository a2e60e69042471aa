# Lead: after a refill, an old incident id closes another entity's incident
- Class: W
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `an_incident_id_from_before_a_refill_closes_no_other_incident`; `crates/hmesh-alerts/src/tests/cursors.rs`: `an_incident_id_names_its_entity_after_a_refill_in_another_order`, `incidents_whose_alert_ids_share_52_bits_get_different_ids`, `a_sequence_names_an_incident_unless_the_store_was_refilled`
- Rerun: reproduced in the store's tests only
- Cost: numeric ids have 16 digits, and no longer ascend
- Remaining: a program that names an incident by an alert's sequence must still watch `store_id`
- Upgrade: store an incident's `id` in 64 bits. On a refilled server, use an alert's id instead of its sequence

A numeric id is an alert's sequence, and a request does not say which store it means. The page uses `stable_id`, which is safe.

A store that has lost alerts now continues after the highest sequence in `alerts.sqlite.sequence` or in the runtime directory (T60), so an old id gets 404. That covers a repair, a restored backup, and
under systemd a data directory that is emptied or rolled back without a reboot.

Since 0.3 a new incident's id is 52 bits of its first alert's id, and each alert's 52 bits resolve to its incident. So an id names the same entity on every server, or nothing. An older incident keeps its id.

The OpenAPI description also promised that any alert's sequence names its incident. Refusing all sequences would have broken those programs, and accepting all would have left the bug for the ids that 0.2 gave out.
A store refuses them once it has an alert that was decided before the store was created, which shows that it may have had a predecessor.
