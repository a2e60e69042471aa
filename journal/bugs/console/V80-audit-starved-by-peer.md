# V80: a busy console or node keeps its peer's audit records from the output
- Class: H
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_node_that_keeps_sending_audit_records_delays_none_of_its_peers`
- Cost: none

The audit queue took the lease that processes share, although only one process has each record. A peer with a lookup a second never gave it up. Only the records of commands, which every process has, now need the lease.
