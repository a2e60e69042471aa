# J2: a damaged alert store loses triage, and outputs send everything again
- Class: L
- State: limit
- Found by: the earlier journal
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `damage_in_both_copies_of_the_outputs_progress_repeats_no_delivery`, `damage_in_the_schema_loses_no_delivery_and_repeats_none`, `a_repair_keeps_the_progress_of_outputs_and_survives_an_interruption`; of the limit: `a_delivery_whose_only_record_is_damaged_is_sent_again`
- Rerun: `stress_alert_store_damage` passes
- Cost: an annotation for each batch of deliveries
- Remaining: an alert that is itself damaged, and older than the retention period, is only in backups. A message is sent again if its delivery's annotation is damaged and no peer has it, or if the damage precedes the first start of 0.3

0.2 salvages intact alerts and annotations, also when only a query finds the damage. Three faults remained:

- The outputs started again from the first alert. Their queues are now copied if their pages pass the checksums.
- A crash between moving the damaged file and installing the new one left an empty store. The next start now completes the installation.
- Mutes were salvaged after the alerts, so muted alerts went to the outputs.

Releases 0.2.1 to 0.2.3 copied the queues from whichever of two B-trees was intact. Of 730 flipped bits in the schema, 484 still made the outputs start again. Since 0.3 a repair
copies no queue: deliveries are annotations, which have their own checksums and which peers hold too. See [console-state.md](../../design/console-state.md).

## Limit

In one history an output has delivered an alert, and in the other it has not. No peer has the annotation, and damage overwrites its place with the same bytes in both. The repairs have equal inputs
and need different results. Sending the alert again loses nothing. The same holds for an expired alert: one store had it, the other never did, and neither can list it.
