# T602: a replaced disk forgets that a shorter period had expired the originals
- Class: W
- State: open
- Found by: a tester of the fixes, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/expiry.rs`: `an_emptied_node_takes_no_copy_for_a_source_in_the_time_that_had_expired`, `a_rebuilt_index_takes_no_copy_for_a_source_in_the_time_that_had_expired`
- Rerun: `restored_copies_elsewhere:wiped` fails, also on 0.2.1
- Cost: none
- Remaining: after `retention_days` is raised, a node with an empty disk or a rebuilt index can alert on one host's events from the time that had expired, if two collectors' partial copies have outlived the complete one

Such a node indexes every entry that has survived, and nothing tells it that their originals had expired.

The first fix of [T571](bug-T571-restored-copies.md) required two hosts below a stored time. That covered a rebuilt index but no empty disk, and after a wrong clock it stopped
live detection ([T600, T620](bug-T600-clock-step-stops-alerts.md)), so it was undone. Sending that time to the site's members was not tried. It would spread the same fault.
