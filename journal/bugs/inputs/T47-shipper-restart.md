# T47: a restarted shipper doubles its evidence
- Class: W
- State: fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/identity.rs`: `a_record_that_a_restarted_shipper_reads_again_keeps_its_identity`
- Rerun: `shipper_restart` (a copy that loads the rules of 0.1, as the built-in pack has changed) failed before for Windows records and passes now
- Cost: JSON events that differ only in a shipper's own fields are one event

A document's identity was the sum of all its fields, including `event.created` and `agent.ephemeral_id`. A Winlogbeat record
is now identified by its `winlog.*` fields, which include the record number. Other documents leave out the fields that a
shipper sets on each read. Release 0.2 had already fixed journal records. The records are built in each shipper's shape; no
real Beat was run.
