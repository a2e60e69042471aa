# V58: after a console's restore, a problem's end and its next start are never sent
- Class: L
- State: partly fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_console_with_a_new_disk_ends_an_open_problem_and_starts_its_next_occurrence`; `crates/hmesh-alerts/src/tests/problems.rs`: `a_new_disk_continues_a_problem_from_each_of_its_delivered_messages`, `a_repair_keeps_undelivered_audit_records_and_open_problems`
- Cost: the annotation of a delivered problem grows by about 300 bytes
- Remaining: a start that 0.3.3 delivered has no message in its annotation. A node's records of deliveries are only on its own disk, so one with a new disk numbers from 1 again
- Expected failure: `crates/hmesh-alerts/src/tests/problems.rs`: `a_new_disk_ends_a_problem_whose_start_release_0_3_3_delivered`

The open problems were only in the table `reports`, which nothing refilled, while the deliveries were annotations. A restored console therefore never ended the problem, and gave its next start a key that counted as delivered.
It also looked for delivered ends only under the outputs that had a cursor, which a new disk lacks.

The `deliver` annotation now carries its problems' messages, and storing one restores them. The open occurrence is always the first whose end no server has reported, to any destination. Earlier releases ignore the new field.

Only the deliveries to a console's own receivers are restored, or one that was cut off would tell the others' receivers that every site had been silent. A second console with the same output learns of the first one's problems in this way too. If only one of them sees a problem, the other would end it each time that it starts. So a watcher ends a problem again only after it has seen it itself.

A repair of the store did not copy `reports` either, which also lost undelivered audit records. It does now.
