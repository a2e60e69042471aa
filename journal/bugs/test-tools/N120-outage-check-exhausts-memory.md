# N120: the outage benchmark exhausts the machine's memory after a long production run
- Class: P
- State: fixed
- Found by: `hmesh bench outage --workload production --nodes 2 --outage-minutes 1440 --shore-load-nodes 6 --duration-s 70`
- Test: `steps_that_share_a_busy_detection_rule_need_linear_memory` in `crates/hmesh-oracle/src/tests.rs`
- Cost: none

The process printed its last row of progress, and then grew to 74 GB until the kernel killed it. The nodes had stayed under 210 MB each.

The cause was in the oracle. The steps of `brute_force_then_login` share a detection rule, so each match of an inner correlation records which events of
its millisecond it needs. That record held a copy of all earlier events of the key: 160 GB for 100,000 failed logins. The records now share one list.
