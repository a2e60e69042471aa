# T660: a node that starts with its clock ahead deletes its withheld events
- Class: L
- State: fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_start_with_a_clock_that_is_ahead_deletes_no_withheld_log`
- Rerun: `boot_clock_deletes_withheld` failed for the tester and passes now
- Cost: withheld logs stay until another site has confirmed the time, like other evidence

Withheld logs expired by the wall clock at the start plus the running time. One start with a clock 30 days ahead deleted them all, and a pack with a higher threshold then missed the episode.

They now expire by the confirmed time. A node that has never had a confirmation still uses its own clock once three quarters of its budget are used, because it would otherwise fill its disk.
