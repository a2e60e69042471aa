# J2: a damaged alert store loses triage, and outputs send everything again
- Class: L
- State: partly fixed
- Found by: the earlier journal
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_repair_keeps_the_progress_of_outputs_and_survives_an_interruption`, `damage_under_a_running_store_is_repaired_and_keeps_the_annotations`, `damage_in_the_output_queues_repeats_no_delivery`, `damage_in_the_schema_loses_no_delivery_and_repeats_none_if_the_queues_are_found`; expected to fail: `damage_in_both_copies_of_the_outputs_progress_repeats_no_delivery`
- Rerun: `stress_alert_store_damage` passes
- Cost: one more index, `outputs_copy`, which 0.2.0 maintains too
- Remaining: an alert that is itself damaged, and older than the retention period, is only in backups. If the damage is in both copies of an output queue, or in the part of the schema that locates them, outputs send all alerts again

0.2 salvages intact alerts and annotations, also when only a query finds the damage. Three faults remained:

- The outputs started again from the first alert. Their queues are now copied if their pages pass the checksums.
- A crash between moving the damaged file and installing the new one left an empty store. The next start now completes the installation.
- Mutes were salvaged after the alerts, so muted alerts went to the outputs.

One damaged page of the queues still made the outputs start again. Each of the two tables now has an index with the columns that a repair needs, and the repair reads whichever B-tree is intact.

Any damage in a page of the schema did so too. The repair now reads such a schema without its checksums, and copies the queues if both B-trees of each table are intact and agree.
Of 730 single flipped bits in the file's header and around the two definitions, none lost a delivery, and 484 still made the outputs start again. Without a definition, an intact page
cannot be attributed: a freed page holds an older state of a queue under a valid checksum, and a queue that lacks an entry would lose that delivery.

The rest has no fix. Take two stores that differ only in one expired alert, or only in how far an output has come, and let damage overwrite every copy of that difference with the same bytes.
The mesh holds neither, so both repairs have the same input and need different results. More copies only raise the number of pages that it takes. For the outputs, repeating is the answer that loses nothing.
