# N11: after a long split of a small port, late alerts miss their deadline
- Class: P
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-proto/src/mesh/bulk.rs`: `the_pause_grows_with_the_time_descheduled_and_not_with_the_duration_of_a_slice`. The delay itself needs real processes and 600,000 events
- Cost: up to 1.1 MB for checked signatures

An otherwise idle port of four nodes was split in halves. Together they acknowledged 600,000 matching lines under the built-in pack, which is 12 minutes of a port of 250 nodes.
After the heal, the last late alert took 39 s on release 0.2.3, although the LAN carries that backlog in under a second.

This is [U2](U2-late-alerts-after-a-large-heal.md) without 6,000 nodes or a saturated host.

A slice of a backlog that took over 8 ms caused a pause even on an idle host, and decisions left the backlog a small part of each turn. With
[those fixed](../../design/cost-of-a-holder.md) and the new index, twice as many events take 7 to 10 s. On the same machine, 0.2.3 took 26 to 29 s.
