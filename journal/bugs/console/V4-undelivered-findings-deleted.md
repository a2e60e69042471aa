# V4: a node deletes findings that its output has not delivered, and counts nothing
- Class: L
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/src/tests/findings.rs`: `an_undelivered_finding_is_deleted_only_from_a_full_store_and_is_counted`
- Cost: while a receiver is down, findings may fill the whole store. They are deleted before any incident

Findings may take a quarter of a node's alert store, and the oldest beyond that were deleted whatever the outboxes held. One that a running output has yet to deliver now stays until the store is full or the retention period ends,
and then counts as `alert_store_full`. The running outputs are registered in memory, because the rows of a removed one stay in the tables.
