# V144: a stalled uplink's default makes the fleet's keys candidates
- Class: H
- State: fixed
- Found by: the dense fleet with faults. The cause is inferred from its samples and profiles, and shown in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/previews.rs`: `a_stalled_uplink_leaves_no_record_of_a_quiet_counter_to_a_default`, `a_default_starts_few_watches_which_ask_only_its_vessel_and_end_with_it`

Within 10 s the fleet's watches rose from 29,000 to 782,000, on all owners of one side of a cut. They streamed 160 million facts, and never ended.

While its link stalled, a gateway shed its longest counter every second, in the end also one with a single record. That counter's default then counted for every entity of the fleet.

A gateway now sheds only a counter with 128 waiting records, and an owner [limits what a default costs](../../design/cost-of-watches.md).
