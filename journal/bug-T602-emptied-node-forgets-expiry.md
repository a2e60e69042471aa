# T602: a replaced disk forgets that a shorter period had expired the originals
- Class: W
- State: open
- Found by: a tester of the fixes, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/expiry.rs`: `an_emptied_node_takes_no_copy_for_a_source_in_the_time_that_had_expired`
- Rerun: `restored_copies_elsewhere:wiped` fails, also on 0.2.1
- Cost: none
- Remaining: after `retention_days` is raised, an emptied node can alert on one host's events from the time that had expired, if two collectors' partial copies have outlived the complete one

The guard of [T571](bug-T571-restored-copies.md) is a value in each node's own state. An emptied node copies the surviving entries from its peers, but not that value.

Sending the value to the site's members was not tried. It would let one node's wrong clock, or a compromised node, stop every decision of its site that lacks two hosts,
as the local value did in T600.
