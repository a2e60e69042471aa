# Lead: after a refill, an old incident id closes another entity's incident
- Class: W
- State: partly fixed
- Found by: the list of leads
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_restored_backup_keeps_its_coverage_and_gets_a_new_store_id`, `a_rollback_of_the_file_system_changes_the_store_id_and_reuses_no_incident_id`; expected to fail: `an_incident_id_from_before_a_refill_closes_no_other_incident`
- Rerun: reproduced in the store's tests only
- Cost: after a restore or a repair the sequences have a gap, which `hmesh_alerts_stored_total` includes
- Remaining: a program that keeps a numeric incident `id` across a change of `store_id` can annotate another incident if both records of the last sequence are lost or old, as on a new machine, or after a reboot with an empty or restored disk

A numeric id is an alert's sequence, and a request does not say which store it means. The page uses `stable_id`, which is safe.

A store that has lost alerts now continues after the highest sequence in `alerts.sqlite.sequence` or in the runtime directory (T60), so an old id gets 404. That covers a repair, a restored backup, and
under systemd a data directory that is emptied or rolled back without a reboot.

The rest has no fix within the API. A console without either record has the state and the inputs of the first console on that address, whose sequences 0.1 and 0.2.0 promise to start at 1.
Both then get the same bytes, `PUT /v1/incidents/1/state`: from a client that has read this store, which must succeed, or from one that has read its predecessor, which must not.
